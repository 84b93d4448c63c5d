# Another client's retry ends streams that no SDK retries (partly open)

**Found by** a model trying to break [the fix for retries among open tries](retry-is-taken-for-another-clients.md).

**How it showed.** Eight equal streams had had a keep-alive event when a ninth client's retry came. All eight raised, where one had before that fix.

**Cause.** A stream that has begun can only fail with an event, which no SDK retries. The shard ended every open try, and does not know which have begun.

**Fix.** The shard ends only the latest try itself. It asks the workers to end the others, and they spare a stream that has begun.

**Cost.** Those others are no longer ended in the log's order. If that message is lost, a try that was given up may become a row as it did before.

**Still open.** The latest try is ended even if it has begun. Telling the shard of each stream that begins would spare it, and was not built.

**Test.** `tests/cluster/test_long_calls.py`, `test_another_clients_retry_spares_the_streams_that_no_sdk_would_retry`.
The lost message is in `tests/core/test_repeats.py`, `test_a_try_that_was_given_up_is_not_sent_though_its_worker_missed_the_word_to_end_it`, which is expected to fail.
