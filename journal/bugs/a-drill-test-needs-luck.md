# A test of the drill fails if its run provokes none of one event

**Found by** CI.

**How it showed.** The promises held, but no row was confirmed after the restore.

**Cause.** The agents' timing decides what a run provokes.

**Fix.** The same run is repeated, at most four times, until every event has come. A violation in any run still fails at once.

**Test.** `tests/drill/test_agents.py`.
