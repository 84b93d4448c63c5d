# A new copy's host crashes a leader's janitor

**Found by** the simulator, at seed 3692.

**How it showed.** A keeper died of a `KeyError`, just as it lost a shard.

**Cause.** The janitor asked how long the placement's learner had been silent, to see whether it waits for room. The leader had no follower for that host.

**Fix.** Such a host has been silent for no time and has synced nothing, like a follower that has just been added.

**Cost.** None.

**Test.** `tests/sim/test_seeds.py`, `test_every_promise_holds[3600]`.
