# Equal replies of ids are all left behind (open)

**Found by** a model checking a record of clients' requests.

**How it showed.** An agent on token ids drew the same reply three times and went on from it before a checkpoint. After a restore it forked from their parent, and all three were `left_behind`. A reply that was read is lost to training, and nothing wrong is trained on.

**Cause.** Not confirmed. The next call's link is `ambiguous`, and a prompt of ids seems to leave no quote by which a restore could spare the candidates. The same story in messages is right.

**What failed.** No fix was tried.

**Test.** `tests/core/test_changed_quotes.py`. The case of ids in `test_nor_does_a_fork_if_the_agent_went_on_from_them_before_the_checkpoint` is expected to fail.
