# A save cancels an agent's forks

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** A child got 410 after the trainer saved.

**Cause.** Every unknown id with the job's prefix was taken for a killed job's.

**Fix.** Ids that begin with a wanted rollout's are spared.

A second tester found that forks were then never deleted, and that a roll cut them apart from their agent's snapshot. They are now held with it, and deleted after it.

**Test.** `tests/trainers/test_resumes.py`, `test_a_save_spares_an_agents_forks`.
