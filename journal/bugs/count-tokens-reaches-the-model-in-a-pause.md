# A count of tokens reaches the model in a pause

**Found by** a model comparing the manual's pages.

**How it showed.** The trainer's guide says that nothing new reaches the model in a pause. `count_tokens` had the engine generate a token there, and its answer reached the agent.

**Cause.** A count is no call, so it never met the gate.

**Fix.** A count waits for the gate to reopen. One that reached the engine before the close is answered as it comes, since it has no row and no sample.

**Cost.** A count may wait as long as a new call.

**Test.** `tests/cluster/test_dialects.py`, `test_counting_tokens_waits_for_the_end_of_a_pause`.
