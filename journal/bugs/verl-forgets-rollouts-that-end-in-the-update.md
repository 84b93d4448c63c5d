# verl forgets rollouts that end during the weight update

**Found by** a model testing the trainer adapters from outside.

**How it showed.** Both rollouts of a prompt had finished, and started from nothing after a kill.

**Cause.** The adapter released what verl's live queue had, but the saved queue still listed them as running.

**Fix.** Prompts that were waiting at a save are kept until the next.

**Cost.** They stay in the ledger until then.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_keeps_a_prompt_that_ends_after_its_queue_was_saved`.
