# One failed snapshot erases a rollout from the file

**Found by** a model testing clients and connectors from outside.

**How it showed.** Each snapshot raised once, and rollouts of 41 turns started from nothing. A `snapshot` that was not async never saved anything.

**Cause.** A snapshot had one try, and its result was always awaited.

**Fix.** It has three tries, and may be a plain function. A save that still lacks one is made again soon, and is not written if it loses more than it gains.

**Cost.** A failing snapshot lengthens a pause by 1 s, and brings some more pauses. If it keeps failing while more rollouts advance, its rollout starts again
after a resume.

**Test.** `tests/trainers/test_saving.py`, `test_a_save_that_lacks_a_snapshot_is_made_again_soon` and `test_a_snapshot_need_not_be_async`.
