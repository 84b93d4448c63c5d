# A forked image goes past its relay, and calls as its parent

**Found by** an outside tester, a model.

**How it showed.** An agent had the HTTP client and ran under `exec`. After a snapshot of 15 s and a fork, the copy called with its parent's key, and the parent trained on that.

**Cause.** `exec` hid `ROLLOUT_FILE` from its agent, but not `ROLLBOOK_URL`. While the file was empty the relay answered no probe, so the agent's client took it for dead and called a spare.

**Fix.** The agent inherits no spares. One that is given workers' URLs in some other way can still call them.

**Test.** `agent/test_moving.py`, `test_an_agent_under_exec_is_given_no_spares_by_which_to_go_past_the_relay`.
