# `HttpClient` ignores the SDK's timeout

**Found by** a model testing the Python clients from outside.

**How it showed.** A stream on a frozen worker waited for ever if the client knew no other. A plain call whose history had a tool argument `"stream":
true` outlasted its timeout too.

**Cause.** A timeout of over 30 s never ended a stream, and a stream was told by searching the whole body.

**Fix.** Only the top-level field makes a stream. It times out once a probe has failed and its worker has not been heard for the timeout.

**Cost.** None.

**Test.** `tests/agent/test_failover.py`, `test_the_timeout_ends_a_plain_call_whatever_its_history_says` and
`test_the_timeout_ends_a_stream_only_once_its_worker_is_silent`.
