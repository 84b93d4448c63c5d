# A commit cancels a life that began after it

**Found by** an outside tester, a model.

**How it showed.** A pause was committed with `on_doubt="cancel"` and `wait=False`, and the trainer rewound the doubted rollout. Two seconds later the commit cancelled the new life, whose agent got 410.

**Cause.** The commit sent a cancel that named no life, and then an exclusion. No rewind could come before those until commits were answered early.

**Fix.** They are one command, and the shard cancels only a life that began by the checkpoint's epoch, as it does for a roll.

**Test.** `tests/core/test_doubts_in_rolls.py`, `test_a_pauses_commit_cancels_only_the_life_that_is_in_doubt`.
