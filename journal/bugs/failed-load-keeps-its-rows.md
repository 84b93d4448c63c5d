# A load that fails keeps its rows for good

**Found by** a model testing the operator's tools from outside.

**How it showed.** After a damaged checkpoint was dropped, the next resume got `disk_full`, with no checkpoint listed.

**Cause.** The load stayed under way, with no record that anyone would delete.

**Fix.** Such a load is given up when it meets damage, or when a resume loads another.

**Cost.** After a repair, the load starts again.

**Test.** `tests/archives/test_newest.py`, of a load that meets damage.
