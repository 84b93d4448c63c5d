# A restart dropped an adopted generation

**Found by** an outside tester, a model.

**How it showed.** Behind a balancer that cuts silent calls, a reply was drawn again when the host of its first try restarted in place.

**Cause.** The restart waited for its open calls, but not for their generations once a retry elsewhere had adopted them.

**Fix.** It waits for those too.

**Test.** `limits/test_restart.py`, `test_a_restart_waits_for_a_generation_that_a_call_elsewhere_has_adopted`.
