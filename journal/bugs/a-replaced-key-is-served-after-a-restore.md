# A key that was refused is served again after a restore

**Found by** a model testing the ledger's rules from outside.

**How it showed.** An agent's key got `agent_replaced`. After a restore of its successor's memory image it got 200, and with `one_agent` its replies were trained on.

**Cause.** Only a key of the present life counted as newer, and a restore forgot that one had called.

**Fix.** A request records that its key was made for its life, so that is dated, saved and restored like any proof. A restored life refuses keys older than the last such one in its checkpoint.
Another cluster's key now keeps its timeline's number, so this holds after a load. A key that had not yet called refuses nothing, since the older snapshot may then be the one that is restored.
The first fix took a life with no checkpoint's epoch for a first life, so after a `resume` that was `fresh` no key was ever replaced. A tester found that, and a fresh start now counts as a restore in every rule.

**Test.** `tests/core/test_rewind.py`, `test_a_key_that_was_replaced_stays_so_in_checkpoints_that_have_its_successor`.
