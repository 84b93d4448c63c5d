# The wave after a reopening

**The question, for three hosts and one machine of agents,** each with the load that it has at 40,000 rollouts. Where do the slowest acknowledgements and uploads wait:
in lost packets, timers, windows, accept queues, a worker's loop, or the agents' own CPU? One machine only imitates the network, and has twice promised too much.

**The question, for 16 hosts.** Does the gain on three hosts hold when the slowest of 64 workers, 32 shards and six machines of agents sets the stall? And what do 64 shards cost?
