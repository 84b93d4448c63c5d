# After a long update, every aborted call goes to the first server that resumes

**Found by** a model testing weight updates from outside.

**How it showed.** With a 2 s lead, one of six servers got 170 of 180 calls, and the rest stood idle.

**Cause.** The fix for a server that stays paused let a call move 10 s after its abort.

**Fix.** It moves 10 s after it has first seen another server running.

**Cost.** A call leaves a server that stays paused after 20 s.

**Test.** `tests/engines/test_waits.py`, `test_after_a_long_update_it_does_not_rush_to_the_first_server_that_resumes`.
