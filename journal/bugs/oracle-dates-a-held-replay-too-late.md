# The oracle dates a held replay too late

**Found by** the simulator's seed 2293, once a hold's time was counted from the shard's log.

**How it showed.** A hold lapsed half a second before the oracle allowed, which then took the reply for one that was sent in a hold. The release had answered `lapsed`, so no snapshot was wrong.

**Cause.** The request was a replay, and a takeover kept its shard's answer for that half second. The shard counts from the claim in its log, since the client waits from then on. The oracle counted from when the worker had the reply.

**Fix.** For a replay, the oracle counts from when the request was sent or the hold was asked for, whichever is later.

**Cost.** It would miss a lapse that is early by no more than a replay's way to its shard.

**Again.** Seed 1082030312 failed the same check. The shard had logged a replay's claim in the hold, and a network fault kept that answer from the worker, which gave its client a 503.
The client's next try came within 10 s, so the shard rightly went on counting from the first. The oracle counted only replays that a worker had heard of.
It now also counts an unanswered request that repeats one with a reply, and, under faults, an unsent reply whose shard may not know that its client has left. Neither counts from before the hold was asked for, or if it had been over for 10 s by then.

**Test.** `tests/sim/test_oracle.py`, `test_a_hold_keeps_a_replay_from_when_its_shard_hears_of_it` and `test_a_hold_keeps_a_replay_whose_worker_never_hears_the_answer`.
