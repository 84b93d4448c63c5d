# A command aborts a roll that another script is using

**Found by** a model testing the fix for repeated requests from outside.

**How it showed** `checkpoint open` acted unheard, and its script went on. Any other `prepare` on that machine then aborted the roll. After an `abort`, a new `prepare` passed for a repeat.

**Cause** The new files made all commands one client.

**Fix** An unanswered `prepare` or `open` is kept only in its own process.

**Test** `tests/cluster/test_repeated_requests.py`, `test_a_commands_unanswered_beginning_is_nothing_to_later_commands`.
