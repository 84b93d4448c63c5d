# A repeated ending was counted twice

**How it showed.** Each repeat of a `finish` or `cancel` added its replies to `rollbook_ended_replies_total` again.

**Fix.** The shard's answer says whether this command ended the rollout, and only then does the worker count. An ending whose first answer is lost between shard and worker is not counted.

**Tests.** `tests/cluster/test_post_mortem.py`, and for a long rollout `tests/sim/test_long_reads.py`, `test_only_the_first_ending_says_that_it_ended_the_rollout`.
