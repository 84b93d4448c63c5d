# A dead worker in quarantine kept a slow one in use

A test of the project had shown it, and it was a known issue.

**How it showed.** Among five hosts, a quarantined worker died for good. Another host then became slow, and was never quarantined.

**The cause.** At most a third of the workers may be quarantined, and the dead one kept its place for ever.

**The fix.** If a slow worker finds no place, the quarantines of those that answer nothing for 3 s end in the same write. A flapping worker still finds none, since its eviction cannot wait for that.

**The test.** `tests/sim/test_unfit_hosts.py`.
