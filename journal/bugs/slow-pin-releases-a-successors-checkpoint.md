# A replaced job's slow pin released its successor's checkpoint

**Found by** an outside tester, a model, on a real cluster whose bucket answered one listing 0.6 s late.

**How it showed.** During a job's `pin(prefix, names)`, another job restored, and saved a checkpoint with that prefix. The pin released it, and it later left the archive with no count set.

**Cause.** A pin lets go of its cluster's checkpoints from before it. It took any other timeline for an earlier one.

**Fix.** It compares the timeline and the epoch in order.

**Test.** `tests/archives/test_pins_of_others.py`, `test_a_replaced_jobs_slow_pin_releases_nothing_of_the_next_timeline`.
