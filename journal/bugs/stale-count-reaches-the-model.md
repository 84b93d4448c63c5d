# A count of tokens outlives its rollout or timeline

**Found by** a model listing known bugs.

**How it showed.** `count_tokens` was served under an ended timeline's `/t/`, and for a rollout that was cancelled while the count waited in a pause.

**Cause.** It never looked at its timeline, and asked the shard only before the wait.

**Fix.** It checks both, and again after each pause.

**Cost.** One more round trip after a pause.

**Test.** `tests/cluster/test_dialects.py`, `test_a_count_is_refused_if_its_rollout_or_timeline_ends_while_it_waits`.
