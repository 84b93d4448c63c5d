# A call that timed out was tied to its stuck generation

**Found by** an outside tester, a model.

**How it showed.** A model server never answered one request. Each retry of a keyed agent adopted that generation, so the agent died.

**Cause.** [Adoption after a cut](a-call-that-a-balancer-cuts-is-not-adopted.md) took the agent's own timeout for a balancer's.

**Fix.** Our clients mark a retry that follows a failure on the way with `Rollbook-Cut`, and only that one adopts.

**Test.** `cluster/test_balancers.py`, `test_a_retry_after_the_agents_own_timeout_draws_afresh`.
