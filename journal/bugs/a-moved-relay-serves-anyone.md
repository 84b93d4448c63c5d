# A moved relay serves anyone

**Found by** an outside tester, a model.

**How it showed.** Once `ROLLOUT_FILE` had changed, any process on the same loopback could call as that rollout, with no key.

**Cause.** The relay put the present caller's key on every request, without looking at the one that it had.

**Fix.** It does so only for a request with the key that its agent was started with. The worker judges any other.

**Test.** `agent/test_moving.py`, `test_a_relay_that_has_moved_lends_its_key_only_to_its_own_agent`.
