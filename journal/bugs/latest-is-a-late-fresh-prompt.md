# `"latest"` trains on a fresh prompt that was given up and came late

**Found by** the simulator. It was listed as an assumption.

**How it showed.** An agent gave one request up, made another and exited. The first reached the ledger last, and its unread reply was trained on.

**Cause.** Only the order of arrival put it last.

**Fix.** `"latest"` gets 409 if the last request goes on from no reply, and the reply before it is unproven, unless a receipt or `used` shows the last one read. [Safe answers](../safe-answers.md) says why the rule goes no further.

**Cost.** An agent whose last call is a fresh prompt loses that reply, unless the trainer names it.

**Test.** `tests/core/test_verdicts.py`, `test_latest_is_refused_if_only_its_arrival_puts_a_fresh_prompt_last`.
