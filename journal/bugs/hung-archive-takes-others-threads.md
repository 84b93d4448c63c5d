# An archive that hangs takes the threads that others need

**Found by** a model reading the code, and then shown on a real cluster.

**How it showed.** With 40 loads waiting on a bucket that never answered, a commit with 1 MiB of metadata took 29 s and was refused as `pause_limit`. With 40 stuck on one
directory, a save to a sound one got no answer.

**Cause.** Buckets used the default pool, which also parses large commits and reads rows in token-in mode. All directories shared one pool.

**Fix.** Each location has its own pool.

**Cost.** Up to 32 threads for each of the last 16 locations.

**Test.** `tests/archives/test_outages.py`, `test_a_mount_that_hangs_holds_up_no_other_directory` and the one after it.
