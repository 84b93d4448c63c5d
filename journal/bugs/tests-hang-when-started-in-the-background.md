# The test run hangs when it is started in the background

**Found by** a model that started CI with `&`.

**How it showed.** Two tests that interrupt a command waited for ever, and one outlasted pytest's timeout. Tests of partitions, sanitizers, Node and the
browser were also skipped in silence on a machine without their tools.

**Cause.** A shell ignores SIGINT for a background command, and every process that the tests start inherits that. The timeout fires once, so `with Popen(...)`
then waited again with no limit, as did any fixture of a test that had failed.

**Fix.** The tests' root `conftest.py` restores SIGINT, repeats the timeout every 10 s, and starts it again for a failed test's fixtures. A missing tool fails in CI.

**Cost.** None.

**Test.** `tests/test_harness.py`.
