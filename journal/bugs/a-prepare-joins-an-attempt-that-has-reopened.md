# A prepare joins an attempt whose rollouts have gone on

**Found by** an outside tester, a model.

**How it showed.** A script reopened one rollout, died and was run again. Its `prepare` joined the attempt and was told `prepared`. That rollout's new snapshot was ahead of the checkpoint, so its restored agent got 410.

**Cause.** A worker's report said whether a commit had reopened it, and nothing of `reopen`.

**Fix.** The report counts the rollouts that have gone on, and a prepare that meets any is refused as `busy`. The attempt stays open for whoever has its epoch.

**Test.** `tests/cluster/test_named_attempts.py`, `test_no_prepare_joins_an_attempt_whose_rollouts_have_begun_to_go_on`.
