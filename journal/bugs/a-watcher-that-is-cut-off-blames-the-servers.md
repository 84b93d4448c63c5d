# A watcher that alone loses the model servers blames them

**Found by** a model testing failover from outside.

**How it showed.** While the other hosts were idle, or in long generations, its `/readyz` stayed 200. Its calls got `upstream_unavailable`, on which no client moves.

**Cause.** Only the others' replies could contradict its pings.

**Fix.** Every worker pings a server that has not answered the watcher for 3 s. If one gets an answer, the watcher goes on as any worker that is cut off.

**Cost.** A server that is down gets about one ping a second from each worker.

**Test.** `test_a_watcher_that_alone_loses_the_model_servers_says_so_in_an_idle_cluster` in `tests/network/test_cuts.py`.
