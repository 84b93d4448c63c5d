# A test pauses the stub too early, and waits for ever

**Found by** CI, which it failed once.

**How it showed.** `test_a_pause_reaches_every_process_of_the_stub` timed out, waiting for an aborted reply.

**Cause.** It paused once twelve requests were `in_flight`, which counts them as they arrive. One that the stub had yet to read was new to the pause, and was
queued until a resume that never came, as SGLang would do.

**Fix.** The stub also counts the requests that are `generating`, which a pause is sure to abort, and the test waits for those. Its assertion is unchanged.

**Cost.** None.

**Test.** `tests/stub/test_server.py`, `test_a_request_that_has_arrived_is_generating_only_once_a_pause_would_abort_it`, which holds a request in that gap.
