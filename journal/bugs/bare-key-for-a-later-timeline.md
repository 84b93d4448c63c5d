# A cut-off host made keys stand for the first timeline

**Found by** a model testing the clients from outside.

**How it showed.** While the first host was cut off from the others, a new client's `key(r, timeline=2)` blocked for 3 s and gave a bare key. So the old agent was still served beside the new one.

**Cause.** Each glance began at the first worker, which passed its probes and never answered. A key then fell back to the bare kind, unless it was for a later life.

**Fix.** A glance asks up to three more workers, 0.6 s apart. A key for a later timeline never falls back.

**Cost.** Such a key raises `Unavailable` if its client has never reached the cluster.

**Test.** `tests/client/test_client.py`, `test_a_key_names_its_timeline_though_the_first_worker_is_cut_off` and `test_a_later_timeline_gets_no_bare_key_while_the_cluster_is_down`.
