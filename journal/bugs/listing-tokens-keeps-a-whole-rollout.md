# A listing with tokens keeps a whole rollout's prompts in the worker

**Found by** a model testing limits from outside.

**How it showed.** For one rollout of 1,500 turns, `/v1/calls?include=tokens` took a worker from 67 to 1,170 MiB, and broke off under a memory cap.

**Cause.** Any later row may be a child of any earlier one, so every call's whole prompt and routed experts were kept until the rollout's end.

**Fix.** Only what each call adds to its parent is kept, packed, and at most 128 MiB of that. A prompt is put together from its ancestors' parts, and a part
that was dropped is read again.

**Cost.** None.

**Test.** `tests/limits/test_listings.py`, `test_a_listing_of_a_long_rollout_takes_little_memory` and `test_what_was_dropped_is_read_again`.
