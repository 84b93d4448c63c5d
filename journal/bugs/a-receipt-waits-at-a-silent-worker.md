# A receipt waits at a silent worker

**Found by** an outside tester, a model.

**How it showed.** Four replies that were read during `node --restart` were only unconfirmed. By the logs' times, their receipts had waited at the restarting host's port.

**Cause.** A receipt went to the worker in use, and not to the one that sent the reply. It was sent elsewhere only after seconds of probes, and one that rode on a call waited as long as that call.

**Fix.** It goes to the worker that sent the reply, and to another after 1.5 s. One that rides goes alone too by then.

**Tests.** `agent/test_exact_delivery.py`, `test_a_receipt_goes_round_a_worker_that_has_gone_silent`; `agent/test_moving.py`, `test_a_receipt_that_rides_on_a_slow_call_goes_alone_too`.
