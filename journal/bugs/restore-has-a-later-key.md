# A restore gives a call the key of a replay that came after the checkpoint

**Found by** a model running the outside check's stories.

**How it showed.** A restored agent's keyed retry did not discard its own unconfirmed call, which stayed in later checkpoints' lists. Another key's request could discard it.

**Cause.** A replay changes its call's key, and restores and saves copied the present one.

**Fix.** A call keeps the keys that it had in earlier epochs.

**Cost.** One field on a call, empty unless its key has changed.

**Test.** `tests/core/test_restored_agents.py`, `test_a_checkpoint_keeps_the_key_that_a_call_had_then`.
