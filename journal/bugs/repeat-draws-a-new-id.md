# A repeated `set_weights`, `set_engines` or `abandon` acts twice

**Found by** a model testing the clients from outside.

**How it showed** `set_weights(1)` timed out, was repeated, and was followed by `set_weights(2)`. The first try then arrived, and calls were labelled 1. A repeated `abandon` ended a later call.

**Cause** Each call drew a new id. Host changes and deletions did too, and `abort` and deletions looked up the name's epoch again.

**Fix** One table holds every unanswered request, with its id and what it looked up. See [Repeating a request](../repeating-a-request.md).

**Cost** A change of a setting that follows an unanswered one takes two requests.

**Test** `tests/cluster/test_repeated_requests.py`, from `test_a_first_try_undoes_no_later_setting` to `test_a_repeat_spares_the_next_attempt_of_the_name`.
