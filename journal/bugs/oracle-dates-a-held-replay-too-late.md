# The oracle dates a held replay too late

**Found by** the simulator's seed 2293, once a hold's time was counted from the shard's log.

**How it showed.** A hold lapsed half a second before the oracle allowed, which then took the reply for one that was sent in a hold. The release had answered `lapsed`, so no snapshot was wrong.

**Cause.** The request was a replay, and a takeover kept its shard's answer for that half second. The shard counts from the claim in its log, since the client waits from then on. The oracle counted from when the worker had the reply.

**Fix.** For a replay, the oracle counts from when the request was sent or the hold was asked for, whichever is later.

**Cost.** It would miss a lapse that is early by no more than a replay's way to its shard.

**Not settled.** Seed 1082030312 still fails that check. In a network fault, the shard's count seems to begin with a try that never got its answer, so the hold lapses soon after another request's reply is ready.
The release answers `lapsed`, so it costs a snapshot and no row. Whether the oracle or the shard is wrong there is not known.

**Test.** `tests/sim/test_oracle.py`, `test_a_hold_keeps_a_replay_from_when_its_shard_hears_of_it`.
