# A restarted rollout gets 410 for its own new reply

**Found by** a model testing the core from outside.

**How it showed.** A rollout was deleted, and started again after a restore. Its first reply had the old one's text, and its harness shortened the
reasoning. The next call got `discarded_history`.

**Cause.** The grave's echoes were asked whenever nothing matched, and an echo has no reasoning.

**Fix.** They are asked only if no call that the rollout still has ends in that history.

**Cost.** None.

**Test.** `tests/core/test_quotes.py`, `test_an_echo_does_not_turn_away_a_quote_of_a_present_reply`.
