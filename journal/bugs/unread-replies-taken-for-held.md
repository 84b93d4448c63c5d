# The drill takes replies that a busy worker has yet to read for held ones

**Found by** the drill at 100,000 rollouts.

**How it showed.** Five calls were missing from a checkpoint, though the model had finished them 2.1 to 2.5 s before their rollouts were reopened. All were on one overloaded worker.

**Cause.** A call is held once its worker has read the model's answer. One that it has not is carried, and its client gets it after the snapshot, so the checkpoint and the snapshot agree.
No worker can do better, since the answer may be in its socket, or be only a part. The check inferred that the worker had read them, from a later reply that it did hold. No such order is promised.

With one worker stopped for 97% of the time, six replies in four pauses were read only after their reopenings, over a second late. The overtaking did not recur, and the first record lacks the times that would explain it.

**Fix.** The check goes by the row's own `generated_s`. A reply that its worker had 0.1 s before the reopening must be a row, where a second and more was allowed, and no fault excuses it.
A later one is excused only by a fault, or by other replies that the worker took in meanwhile. A worker also [goes on reading](../standing-watch.md#standing-aside-for-a-trickle) through a sweep of reopenings.

**Test.** `tests/drill/test_checks.py`, `drops_a_call_that_its_worker_had_just_in_time`, `leaves_every_reply_unread_until_the_reopening` and `test_a_reply_that_a_busy_worker_read_only_after_the_reopening_was_never_held`.
