# Leads went to and fro

A run at scale found it.

**How it showed.** At 100,000 rollouts on 32 hosts, leads moved about 170 times in ten minutes. One shard's home took its lead back three times, and lost it again within 35 s.

**The cause.** Once its rest was over, one second with room was enough for a keeper to take a lead back, and those hosts' speed varied.

**The fix.** It must have had room for that lead, without a break, for as long as its rest. This was tried only in the simulator.

**The test.** `tests/sim/test_levelling.py`.
