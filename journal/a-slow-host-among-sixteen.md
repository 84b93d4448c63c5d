# A slow host among sixteen

**The question.** At 40,000 rollouts on 16 separate hosts, what do the stall and a restore take after this release's fixes, beside 0.4.0? What does one host at a third of its speed add, and what do shedding and the handing over of leads each gain?
One machine cannot say: the load needs about 100 cores, and a phase ends with the slowest of 16 unequal hosts.
