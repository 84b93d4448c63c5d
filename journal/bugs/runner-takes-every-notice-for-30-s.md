# `Runner` takes every notice for 30 s

**Found by** an outside tester, a model. With `notice_s = 8` and a sandbox in a long tool, there was no last save. With 600, that sandbox was rewound after 10 s.

**Cause** A runner that got the signal itself assumed 30 s, and dropped the cluster's figure when that came a moment later.

**Fix** The cluster's figure replaces the assumed one, in either order.

**Test** `tests/trainers/test_last_moments.py`, `test_snapshots_get_a_third_of_the_clusters_notice`.
