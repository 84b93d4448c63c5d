# One host's hung mount stopped every save

**Found by** a model testing the operator's tools.

**How it showed.** Every use of the archive blocked on one host. No save ended, and no log said why.

**Cause.** A directory's calls had no limit, so each round of a save's jobs waited ten minutes for that host.

**Fix.** The look with which each job begins has 20 s, after which the other hosts take that host's share. So they do after a job that outlasts the ten minutes.

**Cost.** A mount that hangs in the middle of a job, or on the host that got the request, still holds up that one save.

**Test.** `tests/archives/test_outages.py`, `test_a_mount_that_hangs_is_unusable`.
