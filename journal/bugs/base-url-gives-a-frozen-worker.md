# `base_url` gives out a worker of a frozen host

**Found by** a model testing the Python clients from outside.

**How it showed.** With one host of three frozen, 10 of 300 new clients' first URLs were on it.

**Cause.** Workers were asked one after another, and after 3 s the next was given out unasked. After an outage all were marked unwell, and the first
choice was given though others had come back.

**Fix.** At a new failure all the others are asked together, and only one that has answered is given out. If all are marked unwell, it waits for the
questions under way.

**Cost.** While every worker is silent, `base_url` waits 1.5 s about every 3.5 s.

**Test.** `tests/client/test_health.py`, `test_a_silent_host_with_many_workers_gets_no_rollout` and
`test_after_an_outage_the_first_url_is_of_a_worker_that_came_back`.
