# A retry that adopts a generation waits through two pauses

**Found by** a model testing checkpoints from outside.

**How it showed.** Retries waited 17 s in a pause, to adopt generations whose worker then froze. The trainer prepared again at once. They reached the model after 41 s, with no 503.

**Cause.** An adopter that found its generation lost joined the closed gate's queue with no deadline.

**Fix.** It has its first deadline again, moved only by the time for which the generation was known to be running for it.
A second model found a wait of 32.6 s after one long pause, so the deadline also holds until the adopter hears that its generation goes on.

**Test.** `tests/sim/test_adoption.py`, `an_adopter_finds_its_generation_lost_in_the_next_pause` and `the_generating_worker_falls_silent_as_a_long_pause_ends`.
