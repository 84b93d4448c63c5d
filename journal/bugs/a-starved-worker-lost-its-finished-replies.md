# A starved worker lost its finished replies

**Found by** an outside tester, a model, with a worker at 3% of a core. We then saw it at 5%, with 3,000 agents.

**How it showed.** Replies that waited 22 s to be read got a 503, and were generated again. The worker could not write those 503s in time, so it was killed, and the other clients got broken connections.

**Cause.** It began to refuse only when the time was up, though a refusal costs a good part of what a reply does.

**Fix.** It [forecasts its queue of replies](../one-wait.md#replies-that-a-starved-worker-cannot-read-in-time), and gives up the excess early. Each is kept unread for its retry.

**Test.** `front/test_overdue_replies.py`, and `test_a_reply_that_its_worker_did_not_read_in_time_is_kept_for_the_retry` in `sim/test_strain.py`.
