# A large roll could not list its rollouts in time

**Found by** a run of 100,000 rollouts on 32 hosts at 70 to 85% CPU.

**How it showed.** 28 machines each called `roll.each(only=...)`. 17 got "No worker answered GET .../uncut within 30 s", and the roll never committed. One host went down during the listings, and starved keepers were handing shards over.

**Cause.** There were two.

- A page of `ListUncut` had at most 100 rollouts or 1,000 calls, though it reads no call. Each page waits for a quorum, and each round of pages for the slowest of the 64 shards. The rounds grew with the rollouts' length.
- `Transport.whole` gave up at `timeout_s` even while rows were coming.

**Fix.** A page has up to 2,000 rollouts. Only those that must be read from the shelf, or derived after a restore, count against the old limits. The client gives a try `timeout_s` from its latest rows. That earns it no further try.

| 1,563 rollouts a shard | Before | After |
| --- | --- | --- |
| One shard's pages and CPU, 12 calls each | 21, 16.6 ms | 1, 2.1 ms |
| The same, 50 calls each | 79, 24.8 ms | 1, 1.8 ms |
| One listing, on a local cluster of six shards with no calls | 0.29 s | 0.05 s |
| 28 at once, from one process | 3.03 s | 1.54 s |

The last two are medians of three, on two cores of a shared machine. The 30 s were not reproduced at that size, and the logs do not say how far each listing had got.

**Wrong guesses.** The 17 clients had asked 17 different workers. `ListUncut` waits neither among the long reads nor for a checkpoint's rounds.

**Left.** Rollouts that have been idle for two minutes are on the shelf, and still come in small pages.

**Tests.** `tests/core/test_uncut.py` and `tests/client/test_slow_listings.py`.
