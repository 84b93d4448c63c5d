# A late try with no key becomes a row that no agent saw

**Found by** the drill, whose check was then widened, and shown again with the stock SDK by a model.

**How it showed.** A try reached the ledger after its own retry had been answered. It was generated afresh and sent to a socket that nobody read, so checkpoints held
it. Equal replies also made the next link `ambiguous`.

**Cause.** A lower count was turned away only while the retry was open, since it may as well be a second sample.

**Fix.** A call keeps which of its client's earlier tries the ledger has not seen, and a request with such a count gets 503 `overtaken`. A live sample
retries. The shard remembers that it turned one away, so that this retry gets a new call and not another client's delivered reply. The refusal comes before
any generation, so it favours no length. The drill's two excuses are gone, and the simulator's oracle checks the rule.

At first the watch ended after eight more equal calls. A model reviewing the oracle's exemptions showed that the late try was then a row again. Now it lasts as long as the rollout,
and past those eight calls it lets through only the retry of a try that it has turned away.

**Cost.** After a try that never came, or a replay, each later equal sample spends a retry, and so has one fewer to spare.
[The rules compared](../keyless-retries.md#a-retry-among-several-open-tries). A refusal is now a fact in the log. A client that states no count is not helped. Nor is
[one kind of late retry](late-retry-passes-for-a-sample-that-was-turned-away.md).

**What failed.** Turning away every lower count needs no state, but a request that is sampled again and again climbs to its last retry and stays there.

**Test.** `tests/cluster/test_overtaking.py`, `test_a_stale_request_with_no_key_adds_no_row_once_its_retry_is_answered` and
`test_a_stale_request_with_no_key_adds_no_row_however_many_samples_follow_its_retry`, and the tests of late tries in `tests/core/test_repeats.py`.
What is left is `test_a_stale_request_with_no_key_and_no_count_adds_no_row`, which is expected to fail.
