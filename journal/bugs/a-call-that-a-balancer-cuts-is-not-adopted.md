# A call that a balancer cuts is generated afresh each time

**Found by** an outside tester, a model.

**How it showed.** Behind a balancer that allows 60 s of silence, a reply of 70 s that could not be saved never arrived under our clients. A real model would in the end have drawn a short one.

**Cause.** A generation was kept for its retry only around a checkpoint, though the manual promised more.

**Fix.** [A keyed call's is kept for 10 s](../behind-a-proxy.md#a-call-that-is-cut) for a retry with that key, which says that it was cut. A retry that overtakes the news of the cut adopts it too.

**Tests.** `agent/test_proxied.py`, `test_a_call_that_a_balancer_cuts_again_and_again_is_generated_once`; `cluster/test_balancers.py`.
