# A test of the drill's checks takes away a real call's excuse

**Found by** running the whole suite again and again on a busy machine.

**How it showed.** `test_only_a_worker_that_is_joining_a_later_timeline_may_ask_for_a_retry` found a client `wrongly turned away` where it expected none.

**Cause.** It doctors a real run's record, and first cleared the run's faults. In that run a real call had reached the killed worker as it restarted, and got the
503 that is right then. With the kill gone from the record, that call was the violation.

**Fix.** The run keeps its faults, and the doctored call comes a minute after the run's last. The assertions are unchanged.

**Cost.** None.

**Test.** The same, which fails on the kept record without the change and passes with it.
