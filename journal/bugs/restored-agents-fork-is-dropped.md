# A restored agent's own fork is taken for an old agent's

**Found by** a model checking a record of clients' requests.

**How it showed.** A sub-agent inherited the history, with its own result for the tool call that spawned it. If that call was from before a restore, the fork was `left_behind`.

**Cause.** The rule for [agents that outlive a restore](old-agent-is-trained-on-beside-its-copy.md) drops a line with other results than the rewarded one.

**Fix.** Open. Some forks can be told, as when the main line's result has the fork's last reply, but the shard does not see that text. The rule stays, since training on another agent's calls with this one's reward is worse than losing a sample that an ack keeps.

**Cost.** Those samples, unless they are acked.

**Test.** `tests/core/test_survivors.py`, `test_a_restored_agents_fork_with_a_result_of_its_own_stays`, which is expected to fail.
