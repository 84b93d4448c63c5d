# A pin missed names without its prefix, and a move to another archive

**Found by** an outside tester, a model, who tried to break [the stored head](../where-a-run-stands.md) before its release.

**How it showed.** A count deleted `best` from the cluster after `pin("step-", ["best"])`. And a cluster that resumed from another archive than its own had none of the run's pins.

**Cause.** Only the archive knew of such names. And only a cluster with no setting asked its source for pins.

**Fix.** The run's record has those names, within the limit on pins. Every cluster takes over the pins of the archive that it resumes or has loaded from.

**Test.** `tests/archives/test_lineage.py`: `test_pins_and_the_names_that_they_list_follow_the_run`.
