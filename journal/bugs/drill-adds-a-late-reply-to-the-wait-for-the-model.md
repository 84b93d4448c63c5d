# The drill adds a late reply to the wait for the model

**Found by** `drill scale`, with 100,000 rollouts on 32 hosts, in the two pauses after a rack was cut off.

**How it showed.** 259 calls `waited too long`. We have the records of the 229 that were sent to one overloaded host.

**Cause.** The drill took the generation off the client's total time, and called the rest a wait for the model. By the stub's clock, all 222 that got a reply had reached the model within 22.1 s.
Most were queued by a pause of 21 s. Their replies were then about 9 s late, or more. The others were sent just as the next pause began, and it held their replies.

220 of the 222 were in one shard, which had two voters. A keeper that was starved of CPU took back its lead 0.9 s after the commit, and kept it for 9 s.
That was the [first version of giving up leads](../starved-hosts.md#what-we-had-wrong).

The commit was not early. Of that host's replies from before the reopening, 60 came over 0.9 s after the commit's answer. All went to retries that were sent in the pause, so none was a held reply.

**Fix.** If the estimate is over 30 s, the stub's time splits it. The wait before the model must be within 30 s, and so must the wait after it, less any pause. A try with no reply uses the time of a retry that adopted its generation.

**Cost.** A try whose generation no client ever saw is still judged by the estimate. Four of the 229 are, and still fail, at 30.0 to 30.9 s. When they reached the model is unknown.

**Test.** `tests/drill/test_evidence.py`, `test_the_stubs_time_splits_a_long_wait_and_each_part_is_judged`.
