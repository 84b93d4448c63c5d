# A twin that an earlier restore discarded makes a link ambiguous again

**Found by** a model checking a record of clients' requests.

**How it showed.** A replay had settled which of two equal replies the agent has. After a second restore, a quote of it was `ambiguous` again.

**Cause.** A restore forgets the replay, and the twin is still in its own timeline.

**Fix.** Not tried. The replay should count if it was in a timeline that the present one descends from. The fix that brought this stays, since it ended a wrong link.

**Cost.** The sample splits there.

**Test.** `tests/core/test_restored_agents.py`, `test_a_link_that_a_replay_settled_stays_settled_after_another_restore`, which is expected to fail.
