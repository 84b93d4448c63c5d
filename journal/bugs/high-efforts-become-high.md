# Responses and Messages turn `xhigh` into `high`

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** Qwen3.8's template knows `xhigh` and not `high`, so every such call got a 400.

**Cause.** The translation lowers the levels that older engines refuse.

**Fix.** The level is passed on. After a 400, a request for one token finds the highest level that the server takes, and the call goes with that. `minimal` still becomes `low`.

**Cost.** On a server that refuses the level, each such call takes a refused request first. The request's digest changed, so a reply that is owed to one from before the upgrade is generated afresh.

**What failed.** On paper. Keeping the old digest would let a request for `high` be replayed the reply to one for `xhigh`. Lowering after any 400 would hide an error about the context's length.

**Test.** `test_an_effort_above_high_reaches_the_engine` in `tests/wire/test_translation.py`, and `test_an_effort_is_lowered_only_as_far_as_the_server_needs` in `tests/habits/test_system_messages.py`.
