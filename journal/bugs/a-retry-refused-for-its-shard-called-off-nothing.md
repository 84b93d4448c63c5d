# A retry that was refused for its shard's sake called off nothing

**Found by** the drill at 100,000 rollouts, eight times in one run.

**How it showed.** A retry with no key got 503 `ledger_busy` from the worker that had its earlier try. That try's reply was then sent on its old socket, up to 8 s after the retry.

**Cause.** A shard never refuses a repeat for load, but a worker that refuses on its behalf made no such exception.

**Fix.** A request passes the worker's refusal if an equal one is open there, with its key or a lower count. The shard then decides as usual.

**Left.** The retry still waits its turn among that worker's arrivals, and one that reaches another worker calls off its earlier try only by a key.

**Test.** `sim/test_strain.py`, `test_an_overloaded_shard_hears_the_retry_of_an_open_try`.
