# A restored agent's own fork is taken for an old agent's (partly open)

**Found by** a model checking a record of clients' requests.

**How it showed.** A sub-agent inherited the history, with its own result for the tool call that spawned it. If that call was from before a restore, the fork was `left_behind`.

**Cause.** The rule for [agents that outlive a restore](old-agent-is-trained-on-beside-its-copy.md) dropped every line with other results than the rewarded one.

**Fix.** Such a line stays if anything shows that it is no old agent's:

- The rewarded line was later given one of its replies, as a report. A mark keeps a reply's first 32 bytes, and an arrival brings the first 512 of each new text.
- Its request adds a turn that the rewarded one lacks, such as its instructions.
- Both URLs named the timeline.
- The harness gave a fork the same result where no restore came between.
- In each earlier timeline, the agent had already been answered past that tool call.

**Still open, with no fix possible.** A fork with none of these signs sends just what an old agent does. It is left out, since training on another agent's calls with this one's reward is worse than losing a sample that an ack keeps.

**Cost.** Up to 32 bytes for each reply in words, and up to 8 KiB more in an arrival, which are not stored. An old agent whose harness happens to add a reminder that its copy did not get is now trained on.

**Test.** `tests/core/test_survivors.py`, `test_a_restored_agents_fork_with_a_result_of_its_own_stays`. Its case `nothing` is expected to fail, and has the requests of the first test's old agent.
