# An SDK gives up on a long call

**Found by** a model measuring adoption and keep-alives.

**How it showed.** A stream from one of Node's SDKs failed if its connection was dropped after 30 s. Any SDK raises at a call's third drop. On Node, a call that is not
streamed fails at 300 s.

**Cause.** No SDK retries after a stream's headers, which the first keep-alive sends. Each drop costs a retry. Node's `fetch` has its own limit on silence.

**Fix.** Node's SDKs state their timeout in `x-stainless-timeout`: Anthropic's always, and OpenAI's if the request has its own. Their headers then wait until
15 s before that or 300 s. Harnesses that are built on them keep the 30 s, since they may have limits that they do not state.

A call that is not streamed gets `102 Processing` from 270 s on, if its headers are those of `fetch`. That restarts undici's timer and fixes no status. With the timer shortened, OpenAI's SDK
got its reply directly, through HAProxy and through nginx 1.22. That nginx takes a 102 for the final response and passes the rest on as a body, so the connection is closed afterwards.
On a real cluster, both SDKs got a reply after 320 s, on Node 20 and 24.

**Cost.** A proxy before such a client must allow as long a silence.

**What failed.** The third drop is open, since no answer gives a retry back. Whitespace before the body would fix the status at 200.

**Test.** `tests/front/test_keep_alive.py`, `test_a_node_sdk_that_states_its_timeout_gets_no_headers_while_it_can_retry` and
`test_a_call_that_is_not_streamed_is_kept_alive_too`. Expected to fail: `test_an_sdk_with_its_default_retries_gets_through_three_snapshots` in `tests/cluster/test_adoption.py`.
