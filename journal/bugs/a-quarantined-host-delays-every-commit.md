# A quarantined host delayed every commit

An outside tester, a model, found it on the real programs.

**How it showed.** Beside a stalling host in quarantine, commits and `set_weights` took 0.6 to 1 s. Beside a dead one they took 0.04 s.

**The cause.** Each change waited for a note from every host with an etcd member, quarantined or not.

**The fix.** A quarantined host is still told, but is awaited only if most members cannot be had without it.

**The test.** `tests/sim/test_unfit_hosts.py`.
