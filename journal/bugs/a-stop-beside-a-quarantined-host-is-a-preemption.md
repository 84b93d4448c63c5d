# Stopping one host beside a quarantined one is a preemption

**Found by** an outside tester, a model. With one host of three quarantined, SIGTERM to another began a notice, and `Runner` ran every sandbox again.

**Cause** Only hosts with a worker in the roster counted as staying. A quarantined host has none, though it keeps its copies and its etcd member.

**Fix** It counts as staying until one of its workers notes a signal of its own. That note lasts until the host starts again or any worker joins.

**Tests** `tests/core/test_notice.py`, `test_a_quarantined_host_stays_until_it_has_the_signal_itself` and `test_a_quarantined_hosts_note_outlives_no_restart`.
