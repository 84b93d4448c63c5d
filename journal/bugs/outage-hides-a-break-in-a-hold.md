# An outage hides a break in a hold's waits

**Found by** a model trying to break [the fix for restarted leaders](restarted-leader-starts-a-holds-time-again.md).

**How it showed.** A held reply's client left for good, and two hosts froze for 4 s. Another call came 12 s after that client had left, and the hold lapsed 4 s into its wait.

**Cause.** A worker says how long ago its client left. That word waited out the outage, so the leader dated the leaving too late, and took the new call for a retry.

**Fix.** Each such word replaces the one before, so the next corrects it.

**Cost.** None. If an outage lasts past the worker's last word, its time does not count toward the break, since no retry could have come in it either.

**Test.** `tests/sim/test_held_replies.py`, `word_of_a_client_that_left_is_slow_to_arrive`.
