# A try with no count outlives its own retry, and becomes a row

**Found by** a model checking clients' records, once in 78,000 calls.

**How it showed.** A client reset a try, and sent it again at once with no key and no count. It gave that up too, with its socket open, and retried with the count 2. The second try was still sent.

**Cause.** The reset was noticed only after the second try had arrived, so the retry was taken for the first one's. We reproduced that order in one shard, and not in the run itself.

**Fix.** A try that states no count may be any of its client's. So a retry ends each open one that came after the abandoned try that it would otherwise replace, if that one stated a count.

**Test.** `tests/core/test_repeats.py`, `test_a_retry_ends_a_try_with_no_count_though_an_earlier_reset_was_noticed_late`.
