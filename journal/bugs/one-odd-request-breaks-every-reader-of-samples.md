# One odd request breaks every reader of the run's samples

**Found by** a model testing limits and bad input from outside.

**How it showed.** A call of token ids with `"rollbook_after_turn": "1"` or `"messages": false` got 200. So did a chat call whose `tools` hid 975 levels of
nesting behind a repeated key. Then `follow` never passed that rollout, and every listing of samples and every export failed.

**Cause.** A call of token ids stored those fields, and the reader took them for the worker's own. `tools` is stored as written, but the limit on nesting was
checked on the decoded value, which lacks all but the last value of a repeated key. And any error in decoding a row ended its listing.

**Fix.** Those fields are dropped, and the limits count every value of a repeated key in `tools`. Rows that are already stored are read in full: the reader
ignores the fields in a call of token ids, and skips nesting past the limit. A row that still cannot be decoded costs only its own rollout's samples, and the
listing names it.

**Cost.** A new set of tools is parsed once more. The last line of a listing may have `unreadable`, and `left_out` has that as a new reason.

**Test.** `tests/wire/test_origins.py`, from `test_a_call_of_ids_stores_none_of_the_workers_own_fields` on, and `tests/samples/test_unreadable.py`.
