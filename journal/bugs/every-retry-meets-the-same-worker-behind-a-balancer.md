# Behind a balancer, every retry meets the same bad worker

**Found by** an outside tester, a model.

**How it showed.** Behind a balancer that forwards packets, agents with the HTTP client or a stock SDK died when one host of three was quarantined.

**Cause.** Such a balancer chooses only for a new connection, and both ends kept the refused one open.

**Fix.** A worker that cannot serve closes the connection after its refusal, whatever name the request has. The HTTP client also closes it after any 5xx, as `exec` did, which covers a fenced or busy worker.

**Test.** `agent/test_moving.py`, `test_a_try_that_is_refused_leaves_its_connection_so_that_a_balancer_chooses_again`, for both clients, and `limits/test_closing.py` for the worker.
