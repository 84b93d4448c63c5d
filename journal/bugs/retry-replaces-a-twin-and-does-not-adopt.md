# A keyless retry replaces an older try, and generates where it could adopt

**Found by** the simulator, in a sweep of fresh seeds.

**How it showed.** A client gave up a try with the socket open, and began again from the count 0. The first try's close was noticed later. A snapshot then
dropped the second, whose retry came before its worker had reported that. The retry replaced the first, and generated afresh.

**Cause.** Two tries with one count that were open together are taken for parallel samples, and a retry replaces the abandoned one.

**Still open, with no fix possible.** Two clients send the same, if the first leaves and retries, and then the second must be left alone.
Ending it in both runs [costs more than it gains](../keyless-retries.md#a-retry-among-several-open-tries).
An `Idempotency-Key` tells them apart. The oracle counts this as `anothers_retry`.

**Test.** `tests/sim/test_known_bugs.py`, `test_a_retry_takes_the_place_of_its_own_clients_try`, has both runs.
