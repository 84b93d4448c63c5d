# CRIU cannot save under conda's Python

**Found by** CI, whose Python is conda-forge's. The fix that brought it had been tested under another.

**How it showed.** Every memory snapshot failed, since `os` had no `memfd_create`.

**Cause.** That function exists only if Python was built against a recent C library.

**Fix.** The driver calls the C library that it runs with.

**Test.** Each of `Criu`'s in `tests/sandboxes/real`, as CI runs them.
