# A reply leaves after its cancel was answered

**Found by** an outside tester, a model. The drill at 100,000 had shown five such replies, which nobody had traced.

**How it showed.** With a worker frozen for 2.4 s, 11 of 150 replies left 2 s after their cancels were answered, and were rows. Under our own client it took no fault: about one stopped agent in 200 had a row if a checkpoint followed its cancel within 3 s.

**Cause.** A cancel spared a claim that had its permission, and was answered at once. A stale permission was granted again though the rollout had ended. The wake-up that should have shortened the wait for a receipt was dropped if it came before the write, and the commit then took the stopped agent for a paused sandbox.

**Fix.** The shard logs that the claim is called off, for a retry too. It renews no such permission, and turns a worker's "paused" into "unknown". The trainer is answered only once those sends have outcomes. [The design](../unread-rows.md).

**Tests.** `core/test_calling_off.py`; `sim/test_receipts.py`, `a_cancel_is_answered_once_a_frozen_workers_send_is_settled`; `agent/test_behaviours.py`, "is paused and cancelled". The simulator's oracle now fails any write after such an answer in a run with no faults.
