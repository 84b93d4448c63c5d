# A client that first meets a cluster that is down misses its timeline and the cluster's name

**Found by** models testing the clients from outside.

**How it showed** After a 3 s outage at its first `base_url`, a client ended a restored rollout with a stale reward. Another never gave out the
cluster's `dns_name`.

**Cause** `Timeline.glance` asked once, and the next request took whatever timeline was present by then.

**Fix** It asks until it is told, at most once a second. `GET /v1/timeline` says how old the timeline is, so a client that learns late knows whether a
restore has come since its first URL or key. A command or a plain request that starts after the restore and names no timeline cannot be told from the
new trainer's, and still acts.

**Cost** While the cluster is down, a `base_url` or `key` may wait 3 s again, once a second has passed.

**Test** `tests/client/test_client.py`, `test_a_client_that_missed_its_timeline_learns_whether_a_restore_came_since` and
`test_a_client_that_missed_the_clusters_name_asks_again`. What is left is
`test_an_old_trainers_request_that_names_no_timeline_ends_no_restored_rollout` in `tests/cluster/test_stale_requests.py`, which is expected to fail.
