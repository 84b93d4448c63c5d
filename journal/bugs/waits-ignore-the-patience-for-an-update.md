# Waits after an abort ignore `update_patience_s`

**Found by** a model testing the fixes to engines.

**How it showed.** An aborted call waited 300 s for its own paused server beside one that was running. With all of them paused, it waited that long after each
abort, without end. And a server that answered no question while it loaded weights cost the call a 503 after 120 s.

**Cause.** The wait looked at one server, and was not counted. An unanswered question counted as a failure, of which a call has four.

**Fix.** After 10 s the rest goes to any server that says that it is not paused. A wait that sees no server run counts against the patience, and so
does the time of an unanswered question.

**Cost.** With pauses that are over 10 s apart, the rest may go to a server that is about to pause, and get only a bound for its version.

**Test.** `tests/engines/test_waits.py`.
