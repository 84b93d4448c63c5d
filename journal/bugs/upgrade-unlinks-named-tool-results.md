# An upgrade unlinks histories whose tool results have a name

**Found by** a model testing clients and connectors from outside.

**How it showed.** After an upgrade, a rollout whose results had a `name` other than the called function's was unresolved, and its stale agent got no 410. A `name`
that was not a string got a 400.

**Cause.** The [fix for equal requests](different-requests-taken-for-equal.md) put that name and a message's `tools` into the chain, which stored marks have without them.

**Fix.** They go only into the request's digest, as any JSON value.

**Cost.** As before that fix, a link is verified although the harness has changed such a name.

**Test.** `tests/wire/test_fingerprints.py`, `test_a_results_name_and_tools_tell_requests_apart_and_leave_stored_chains_valid`.
