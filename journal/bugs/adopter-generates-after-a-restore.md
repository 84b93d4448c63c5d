# A retry that had adopted a generation starts a new one when a restore comes

**Found by** the simulator, as seed 921341924 at `8dc032c`.

**How it showed.** A restore ended the generation that a retry had adopted. The retry went to the model server for a moment, until its own worker
heard of the restore.

**Cause.** The generating worker only declined, which the adopter takes for a lost generation.

**Fix.** It answers with the run's record, so the adopter learns of the restore in the same step.

**Cost.** One new message between workers.

**Test.** `tests/sim/test_adoption.py`, `the_generating_worker_hears_of_a_restore_first`.
