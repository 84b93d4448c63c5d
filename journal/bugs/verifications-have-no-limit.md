# A hundred verifications at once did not end

**Found by** a model testing limits from outside.

**How it showed.** None had ended after 100 s.

**Cause.** They share each host's rate of reading, so each took a hundred times as long.

**Fix.** A worker runs four, and refuses more with `worker_busy`.

**Test.** `tests/limits/test_verifications_at_once.py`, `test_verifications_past_the_limit_are_refused`.
