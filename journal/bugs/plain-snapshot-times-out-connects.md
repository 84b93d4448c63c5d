# A snapshot function that is not async times out the agents' connects

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With 200 agents, snapshots that blocked for 6 s and `snapshots_at_once=3`, the SDK sent 517 of 3,384 calls twice. None needed a third try, and no agent failed.
With 100 agents, snapshots of 7 s and `snapshots_at_once` of 1, 2 or 8, no call was sent twice.

**Cause.** Such a function stops the agents' loop, while the SDK's 5 s for a connect run on.

**Fix.** Open. The SDK's retry covers it.

**What failed.** [Threads](plain-snapshots-refuse-every-save.md) saved the wrong state. Stopping the loop's clock was considered and not built: uvloop, which a trainer may install, keeps its timers in libuv.
Nor does a loop know a timeout from a heartbeat. In a roll of such snapshots its clock would stand nearly still for minutes, and an agent that renews its sandbox's lease would lose it.

**Test.** `tests/trainers/test_saving.py`, `test_a_connect_outlasts_a_plain_snapshot`, is expected to fail.
