# The new call path on 16 hosts

**The question.** One machine holds three or four workers at their real load, and the stall is set by the slowest of 64 workers and 32 shards.
Its [limited uplink](limited-links.md) was built to imitate 16 hosts, so a fix that works there may only fit the imitation. Does the commit's tail go on separate machines,
and what sets the stall once it has? 40,000 rollouts need 16 hosts of 8 cores, and six more machines for their agents. No smaller cluster has that load.
