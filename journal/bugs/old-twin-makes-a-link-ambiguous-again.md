# A twin that an earlier restore discarded makes a link ambiguous again

**Found by** a model checking a record of clients' requests.

**How it showed.** A replay had settled which of two equal replies the agent has. After a second restore, a quote of it was `ambiguous` again.

**Cause.** A restore forgets the replay, and the twin is still in its own timeline.

**Fix.** A call keeps the epoch of its latest replay through restores, as far as the checkpoint has it. Only a twin from that timeline or a later one makes a quote ambiguous.

**Cost.** One field on a call. Archives carry it.

**Test.** `tests/core/test_restored_agents.py`, `test_a_link_that_a_replay_settled_stays_settled_after_another_restore`.
