# Docker dates a task's files 1970

**Found by** an outside tester, a model.

**How it showed.** `make` took the image's stale output for new, and no zip took the files.

**Cause.** The archive's entries had no time.

**Fix.** They have the time of the start.

**Test.** `tests/sandboxes/real/test_state.py`, `test_ordinary_programs_run`, and `check_driver`.
