# An update moves each reply away from its prefix cache

**Found by** a model testing the engines and dialects from outside.

**How it showed.** 8 of 8 replies went on at the other server, though both were well.

**Cause.** An abort counted as a try, and a call goes to the server that it has tried least.

**Fix.** An abort counts against a server only if it comes within two seconds of the call's last.

**Test.** `tests/engines/test_waits.py`, `test_an_aborted_reply_stays_with_its_prefix_cache_unless_that_server_only_aborts`.
