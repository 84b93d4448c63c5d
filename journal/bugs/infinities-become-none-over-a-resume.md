# Rewards and snapshots that are not finite become `None` over a resume

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** A reward of minus infinity came back as `None`, which hands a rollout to the trainer's reward functions.

**Cause.** msgspec writes such numbers as null.

**Fix.** The file is written by Python's `json`, which has words for them. A task's numbers are `None` both before and after a resume, as the manual now says.

**Test.** `tests/trainers/test_resumes.py`, `test_numbers_that_are_not_finite_outlast_a_resume`.
