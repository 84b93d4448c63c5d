# An SDK gives up on a long call

**Found by** a model measuring adoption and keep-alives.

**How it showed.** A stream from one of Node's SDKs failed if its connection was dropped after 30 s. Any SDK raises at a call's third drop. On Node, a call that is not
streamed fails at 300 s.

**Cause.** No SDK retries after a stream's headers, which the first keep-alive sends. Each drop costs a retry. Node's `fetch` has its own limit on silence.

**Fix.** Node's SDKs state their timeout in `x-stainless-timeout`: Anthropic's always, and OpenAI's if the request has its own. Their headers then wait until
15 s before that or 300 s. Harnesses that are built on them keep the 30 s, since they may have limits that they do not state.

**Cost.** A proxy before such a client must allow as long a silence.

**What failed.** The rest is open. No answer gives a retry back. A 102 might keep `fetch` waiting, but a proxy may take it for the final answer, so it was not tried.

**Test.** `tests/front/test_keep_alive.py`, `test_a_node_sdk_that_states_its_timeout_gets_no_headers_while_it_can_retry`. Expected to fail:
`test_a_call_that_is_not_streamed_is_kept_alive_too` there, and `test_an_sdk_with_its_default_retries_gets_through_three_snapshots` in `tests/cluster/test_adoption.py`.
