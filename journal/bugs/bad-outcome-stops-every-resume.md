# A bad outcome is saved, and stops every resume

**Found by** a model testing the trainer adapters from outside.

**How it showed.** After one wrong `last_call`, each resume died with `unknown_call`, even with the agent mended.

**Cause.** The outcome was kept whether or not the ledger and the adapter could take it.

**Fix.** An outcome that `finish` rejects is a failed try, also when it comes from a file. So is a rollout with an image, in the adapters.

**Cost.** An agent that always sends images runs three times before the job stops.

**Test.** `tests/trainers/test_saving.py`, `test_an_outcome_that_the_ledger_rejects_is_a_failed_try_even_if_it_was_saved` and
`test_a_result_that_the_trainer_cannot_take_is_not_saved`.
