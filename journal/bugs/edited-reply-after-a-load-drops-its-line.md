# After a load, an edited reply drops the agent's own line

**Found by** a model testing the core from outside.

**How it showed.** The harness edited one reply. If that was on a sub-agent's thread, or the rollout ended with an ack and no `last_call`, every later call of that line was `left_behind`.

**Cause.** A reply that this cluster never gave was taken for a lost cluster's, though this one had answered those very turns.

**Fix.** Such a line stays if nothing else went on from that answer, and it is not the `last_call`.

**Cost.** None.

**Test.** `tests/core/test_survivors.py`, `test_an_edited_reply_after_a_load_is_no_strangers_if_nothing_else_went_on_from_it`.
