# `exec` speaks plain HTTP to an HTTPS spare

**Found by** an outside tester, a model.

**How it showed.** With a local proxy's `http://` URL and `https://` spares, one dropped connection sent the key unencrypted, and the agent died of the 400.

**Cause.** The relay kept only each spare's host and port, and took TLS or none from the first URL.

**Fix.** It leaves out a spare with another scheme, in any spelling, as the HTTP client does.

**Test.** `agent/test_moving.py`, `test_a_spare_that_speaks_https_gets_no_plain_request`, for both clients.
