# A restore drops every earlier step of an agent that sends one prompt

**Found by** a model testing the core from outside.

**How it showed.** Each step was one user message with the scratchpad in it. After a restore, all twelve earlier steps were `left_behind`. So were a search's old leaves when it expanded their node again.

**Cause.** A new call left behind every unproven call that quotes the same reply, or none. For such an agent that is all of them.

**Fix.** A call keeps the shard's clock at its arrival. One stays if its agent asked something else at the same point after it was delivered and before the checkpoint: that is then a habit, and no sign of a lost reply.
An archive carries the finding, since the later request may have been open.

**Still open, with no fix possible.** The last step of an agent that was idle at the checkpoint is [dropped](side-calls-are-dropped-after-a-restore.md), like any side call that nothing follows.

**Cost.** A few bytes for each call, and a pass over a live rollout's calls at a restore or a save. Calls that earlier releases recorded are judged as before.

**Test.** `tests/core/test_verdicts.py`, `test_the_earlier_steps_of_an_agent_that_sends_one_prompt_stay` and the one after it.
