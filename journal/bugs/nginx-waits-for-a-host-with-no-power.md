# Behind nginx, a call to a host with no power waits for its client's timeout

**Found by** a model reading the manual, which admitted it.

**How it showed.** The call got nothing until the SDK's own timeout.

**Cause.** The example left nginx's connections to workers unprobed, and its read timeout must be long.

**Fix.** The example turns on `proxy_socket_keepalive`. nginx takes the times from the kernel, so the operator must still set three values there, which the example and the manual give.

**Test.** `tests/network/test_middleboxes.py`, `test_nginx_ends_a_call_whose_host_has_lost_power`.
