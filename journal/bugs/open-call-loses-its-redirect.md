# A call that was under way lost its redirect

**Found by** CI. It came from the fix that asks a worker before it redirects a call there.

**How it showed.** LiteLLM's call was open as its host was quarantined. It got a closed connection and no redirect, and does not retry that.

**Cause.** The redirect waited for its target's answer, and the call's connection was closed meanwhile.

**Fix.** Only a call that has not been taken in waits for that answer. An open one is redirected at once, to a worker that is not known to be silent.

**Test.** `tests/clients/test_redirects.py`, `test_a_client_goes_on_when_its_worker_is_quarantined_in_the_middle_of_a_call`.
