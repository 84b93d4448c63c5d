# The drill takes a reply that was read during a roll's commit for unread

**Found by** a run of all the tests on a machine with six times as much work as cores.

**How it showed.** The drill of a roll reported "unread reply trained on" in a rollout whose snapshots had failed. With more such rollouts, 2 runs of 18 did.

**Cause.** The check was wrong. A rollout that a roll does not cut closes when the commit takes effect, but the check counted its agent's reads only until the commit was sent.
In each record the agent had read the reply before the commit answered, and went on from it.

**Fix.** Such an agent's reads count until the commit's answer. A reply that it never read is still a violation.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/drill/test_seen.py`, `an_uncut_rollout_that_goes_on_while_its_roll_is_committed`.
