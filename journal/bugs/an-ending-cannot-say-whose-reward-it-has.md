# An ending cannot say which agent earned the reward

**Found by** a model that read the assumptions.

**How it showed.** An old agent ran on beside its restored copy, and the ending had no `last_call`. The new agent was trained on with the old one's reward. Or an ack of a reply that either may have had masked the new agent, which had earned it.

**Cause.** Both runs send the ledger the same, as `tests/core/test_look_alikes.py` shows. Only the trainer knows, and one that keeps no ids had no way to say it.

**Fix.** `finish` and `cancel` take the rewarded agent's `key`. The new agent then counts just if that is its own, and `"latest"` names no other key's reply. The client cannot fill it in: the key that it made last is the new agent's in both runs. With no `key`, the assumptions stand.

A tester found that a key which had no call left to make masked its whole snapshot, and that a bare key was ignored. So a key rules out only agents of the ending's life, and one that any agent may have is refused.

**Test.** `tests/core/test_named_agents.py` and `tests/cluster/test_latest.py`.
