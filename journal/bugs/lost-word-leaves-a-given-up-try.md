# A try that was given up becomes a row if the word to end it is lost

**Found by** a model reading [the fix that spared streams](retry-ends-streams-that-have-begun.md).

**How it showed.** Each of 18 rollouts had two equal open tries with no key, and a retry. The keepers' connections to the first tries' worker were broken for a second.
All 18 first tries were answered, and were in the next checkpoint.

**Cause.** Only a worker knew whether a stream had begun, so the shard left it to the worker to end a retry's rivals. It said so in one message, and not in its log.

**Fix.** A worker tells the shard before the first keep-alive of a stream with no key. The shard ends the other rivals in the retry's own entry, so none can get permission to send.
The same run then had no such row. The simulator checks this in every seed, where it did only in calm ones.

**Cost.** One log entry for such a stream, and a new fact and field in the unreleased formats. Its first keep-alive waits for the shard, for 2 s at most. If it begins while its shard is down,
a retry that the shard hears of first still ends it.

**What failed.** On paper only: marking rivals in the log, and asking at the permission whether each has begun. That spares a try which begins after the retry.

**Test.** `tests/core/test_repeats.py`, `test_a_try_that_was_given_up_is_not_sent_though_its_worker_missed_the_word_to_end_it`. In `tests/sim/test_adoption.py`,
`the_word_to_end_a_try_that_was_given_up_is_lost` and `a_stream_begins_while_its_shard_is_down`.
