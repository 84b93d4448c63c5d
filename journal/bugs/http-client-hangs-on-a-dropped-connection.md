# `HttpClient` hangs on a connection that was dropped in silence

**Found by** a model testing the clients from outside.

**How it showed** After a kept connection's packets began to be dropped, a stream with a timeout of 40 s had nothing after 140 s.

**Cause** There are no keep-alive probes while data is unacknowledged, and the worker answered on new connections. The relay had `TCP_USER_TIMEOUT`, and this client lacked it.

**Fix** All three clients have the same socket options. The trainer's had none, so its long requests could wait an hour.

**Test** `tests/agent/test_every_client.py`, `test_another_worker_serves_a_request_that_the_first_fails` and `test_all_have_the_same_socket_options`.
