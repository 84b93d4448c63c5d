# A job that loses its engine erases its saved rollouts

**Found by** a model testing the trainer adapters from outside.

**How it showed.** The model server died, and every task used its tries. `rollbook.json` went from 4 rollouts to 0, and their checkpoint was deleted.

**Cause.** A timed save replaced the file whatever it held, and a failed try has nothing to save.

**Fix.** A timed save that would lose as many rollouts as it brings forward is logged, left unwritten and tried again. A new try counts once it has a call.

**Cost.** While most tasks fail, the others' progress is not saved. If fewer fail than advance, the failed ones start again after a resume.

**Test.** `tests/trainers/test_saving.py`, `test_tries_that_fail_together_do_not_erase_what_was_saved`.
