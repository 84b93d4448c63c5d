# An overloaded keeper examined sound workers without end

**Found by** the simulator's scripts, once they ran with the default settings.

**How it showed.** Keepers that take 3 ms for each callback served 3 to 19 calls a second under three times their load. With `quarantine_s = 0` they served over 40.

**Cause.** A keeper that is late itself finds every ping late, and any worker whose pings took over 50 ms was examined. An examination compares workers, so it acquitted them all, and the next began 3 s later. Examinations took over half of that keeper's callbacks, which kept it late.

**Fix.** A worker is examined only if its pings take over twice as long as the quickest worker's that the keeper has lately pinged. That delays a first examination by one ping. Eight seeds now have no examination, and serve 28 to 44 calls a second, at least 68% of their capacity. With `quarantine_s = 0` they serve 33 to 55.

**Open.** The script asks for 90%, and for refusals within 2 s. Its seed meets both, but five of the eight miss one, as do four with `quarantine_s = 0`. That was not traced, and is an expected failure.

**Not measured** on real processes, where a callback is far cheaper. A keeper whose link is full still examines its neighbours, since its own host's workers answer at once. So do the two that mind a quarantined host.

**Test.** `sim/test_shortages.py`, `test_keepers_that_are_short_of_cpu`.
