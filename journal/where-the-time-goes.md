# Where the time goes at full size

**The question.** At 4,000 and 40,000 rollouts on 16 separate hosts, how far is each phase of a checkpoint and a restore from the hardware's limit? Are the hosts busy, waiting, or held up by the last of them?
And does the drill pass at 40,000, with pauses that end for each rollout? One machine cannot say: the load needs about 100 cores, and a phase ends with the slowest of 16 unequal hosts.
