# The doctor missed a missing archive directory

**Found by** a model testing archives from outside.

**How it showed.** It found no fault on a host whose new cluster would take no call.

**Cause.** It did not look at the `archive` setting.

**Fix.** It checks a directory as a save does. It still contacts no bucket.

**Test.** `tests/operations/test_doctor.py`, `test_a_missing_archive_directory_fails`.
