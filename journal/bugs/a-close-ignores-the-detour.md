# A close ignored the coordinator's detour

**Found by** `sim/test_reach.py`, under another `ROLLBOOK_TEST_DEAL`.

**How it showed.** One host's large packets to another were dropped. Each pause that a worker there coordinated took over a second to close, and calls waited up to 1.6 s, for as long as the fault lasted.

**Cause.** A coordinator whose last look ahead reached every worker sends the close directly. A look's pings are small, and got through. The close is large, so it waited out its timeout, though the worker already sent its calls for that host through a third one.

**Fix.** A host that has a detour is not asked directly.

**Test.** `test_dropped_large_packets_delay_no_close_once_there_is_a_detour`.
