# A deposed leader's compaction stopped its keeper

**Found by** the simulator, in one seed of 400 with no disk fault.

**How it showed.** After a partition, a keeper stopped with "The log is damaged".

**Cause.** Compaction listed the rows to move, waited, and then read them without looking whether it still led. By then the log could have other bytes there.

**Fix.** It looks after each wait.

**Cost.** None.

**Test.** `tests/sim/test_storage_scripts.py`, `a_leader_is_deposed_while_its_compaction_waits`.
