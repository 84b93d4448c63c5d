# An agent that outlived a restore goes on from its held reply, and is trained on

**Found by** a model running the known bugs on real processes.

**How it showed.** An old agent quoted the reply that it had been sent at the reopening. That delivered the owed call, so the restored agent got no
replay. Two replies that it never saw were trained on with its reward.

**Cause.** Any quote of an owed call counted as proof, though that reply left only after the snapshots.

**Fix.** Such a quote gets 410 `discarded_history` until the reply has been sent in this timeline. A call that had been sent before it was held is
exempt, since a snapshot may have it, even if the trainer gave that send up. An old agent that has had no reply since the checkpoint, or that comes after the replay, still sends what its
copy would. Only a URL that names the timeline stops it.

**Cost.** One field on a call. An agent whose snapshot was taken after the reopening, which the manual rules out, now gets the 410 too.

**Test.** `tests/core/test_restored_agents.py`, `test_an_agent_that_outlived_the_restore_cannot_go_on_from_an_owed_reply` and the one after it.
