# An agent whose URL spelled its host otherwise found no other worker

**Found by** a model testing the clients from outside.

**How it showed.** With `localhost` for `127.0.0.1`, `HttpClient` and `rollbook exec` gave up 30 s after that host was killed.

**Cause.** They believe a list of workers only if it has their own, and compared names.

**Fix.** One address of the URL's name counts too. With HTTPS, a model testing the fix found that a certificate for names alone then made a short outage final. So there the client first shakes hands with its own worker under the listed address. Listed names are still not looked up for this, since behind a proxy they may mean anything.

**Test.** `tests/agent/test_failover.py`, `test_a_list_that_has_the_urls_worker_by_its_address_is_believed`, and `tests/agent/test_every_client.py`, `test_over_https_other_workers_are_found_under_another_spelling` and the next.
