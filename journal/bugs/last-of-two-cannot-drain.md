# The last of two hosts could not drain the dead one after a restart

**Found by** an outside tester, a model, on real hosts.

**How it showed.** With h1 gone and h0 restarted, `host drain h1 --fewer-copies` got 503 `not_joined`, before `rollbook recover` and after.

**Cause.** The command first asked for the timeline, which only a worker that has joined gives. That worker could join only through h1, until h1 was draining.

**Fix.** The host commands take the timeline from the status, which needs only the control store. The shards then still need `recover --accept-loss`, since a restarted host cannot know that its disk is not an old one.

**Test.** `tests/cluster/test_small_clusters.py`, `test_the_last_of_two_hosts_drains_the_dead_one_after_a_restart`.
