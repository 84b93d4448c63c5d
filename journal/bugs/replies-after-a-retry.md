# A worker that is behind sends a reply seconds after its retry

**Found by** the drill on overloaded machines: three replies [at 40,000](../where-the-time-goes.md#the-drill-after-the-changes) and two [at 100,000](../hundred-thousand.md#a-fifth-run). Their records are gone.
[`calling_off.py`](../experiments/calling_off.py) starves three workers inside a pause that ends for each rollout, and got two more in 10,209 rows. Two milder runs, which were overloaded before their pauses too, got none.

**Cause.** Replies go before all requests, and a standing queue refuses retries like any other. So the retry waited, or was turned away, at the very worker that had its earlier try, and that try's reply went to a socket which was still open.
In both cases that we reproduced, the retry was then replayed that reply, so the row was right. It is a row that nobody saw if the client gives up first.

**Fix.** A request whose head shows that it may follow a call that is open at this worker, by a higher count or the same key, is never refused for load, and goes before the replies. Each open call lets one such request in.
The same run then passed the unchanged check. A retry at another worker still counts only once it reaches the ledger: without reading its body, nobody can tell which call it repeats.

**A wrong first version** let in any retry of a rollout that had a call open. With dozens of calls to a rollout, refused requests could then come back in that way, ahead of the replies.
We saw that when `benchmarks/overload.py` ran out of sockets, though 21e999ba turned out to do so too.
So once a request of a rollout has failed or been refused, only a key shows that its retries are of the calls that were open then.

**The check was wrong too,** in three ways that only an overload shows.

| It took | It now takes |
| --- | --- |
| The cluster's delay from calls that met no pause. Well inside a long pause there are none, so it allowed 1 s while calls took 20 | Also the calls of rollouts that the pause had reopened for |
| A slow cancel to have waited for a pause, if the pause ended meanwhile. The one at 100,000 was for a call that had reached the model 2 s before that end | Only a pause that still held its rollout |
| A retry that another worker refused unread to have called off its try | Only one at the same worker |

It is stricter in one way: no delay excuses a reply that was made after its cancel was answered.

**Not the cause,** in what we reproduced: a stale permission. One is asked for again after 2 s.

**Tests.** `front/test_calling_off.py`, `drill/test_called_off.py`.
