# The next checkpoint is refused while another task waits for the last

**Found by** two outside testers, both models, in most of their records.

**How it showed.** A trainer called `wait()` in a task of its own, and began its next checkpoint. That was refused as `busy`, with the gate open.

**Cause.** A client sees its last commit through before it begins another. It looked only among the requests that nobody was sending.

**Fix.** It also repeats a commit that another task or thread is asking about, and leaves the outcome to that one.

**Test.** `tests/cluster/test_going_on.py`, `test_the_next_checkpoint_waits_for_a_commit_that_another_thread_is_waiting_for`.
