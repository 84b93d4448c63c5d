# `HttpClient` gives up on a refusal after a long try, and on one failed handshake

**Found by** a model testing the clients from outside.

**How it showed** A call moved, generated for 33 s, and was told to try another worker. The SDK got that 503. One failed TLS handshake ended a call with spares untried.

**Cause** The client and the relay each had their own rule, and the two had drifted.

**Fix** They share one classifier and one `Patience`. Any long try renews it. Only two untrusted workers in a row end it, and a proxy's 504 moves the call as its 502 does.

**Test** `tests/agent/test_every_client.py`, `test_a_long_try_renews_the_patience` and `test_another_worker_serves_after_a_failed_handshake`.
