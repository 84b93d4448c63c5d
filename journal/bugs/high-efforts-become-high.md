# Responses and Messages turn `xhigh` into `high`

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** Qwen3.8's template knows `xhigh` and not `high`, so every such call got a 400.

**Cause.** The translation lowers the levels that older engines refuse.

**Fix.** None.

**Cost.** None.

**What failed.** On paper only. Passing the level on needs a second try for engines that refuse it. It also changes such a request's digest, so a reply that is owed from before an upgrade would not be replayed.

**Test.** `tests/wire/test_translation.py`, `test_an_effort_above_high_reaches_the_engine`, which is expected to fail.
