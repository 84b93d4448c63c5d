# Behind a proxy, a stream outwaits its timeout

**Found by** an outside tester, a model.

**How it showed.** A host lost power behind a proxy that does not probe its workers. A stock SDK went on after its 40 s. Both of our clients were still waiting after 90 s.

**Cause.** They took any answer from the proxy's address for a sign that the call lived, though another worker gave it. On that, the HTTP client put off the SDK's timeout, and the relay sent keep-alives.

**Fix.** Unless its address is one listed worker's, a client [asks the cluster after its try](../behind-a-proxy.md). Three denials make it send the call again. With no answer, the agent's own timeout applies.

**Tests.** `agent/test_lost_sight.py`; `agent/test_proxied.py`, `test_any_worker_says_whether_a_try_is_open`.
