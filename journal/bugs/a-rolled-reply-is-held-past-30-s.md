# A crowd of replies is held for over 30 s in a roll

**Found by** a drill of 4,000 rollouts on a machine that could not carry them ([the run](../rolling-client.md)), and shown again by a model.

**How it showed.** With 2,000 holds lapsing together on one worker, and the whole cluster on one busy core, the last answer took 31.7 s, and 1,860 were a 503.

**Cause.** Each reply ended its own hold after 28 s, which left 1.5 s for all of them. A wait for a leader and a wait for a hold were suspected of adding up, and do not.

**Fix.** Beyond 300 held replies on a worker, holds lapse 5 ms sooner for each. In three such runs every client then got its reply, the last after 22.7 to 23.1 s.
A worker that gets no CPU at all still runs its timers late.

**Cost.** With 2,000 replies held on one worker, a snapshot has 19.5 s and not 28.

**What failed.** At first the allowance shrank as the crowd thinned, so the last reply still took up to 30.8 s.

**Test.** `tests/front/test_hold.py`. `tests/sim/test_rolling.py`, `a_reply_waits_for_a_leader_and_then_for_a_hold`, passed from the start.
