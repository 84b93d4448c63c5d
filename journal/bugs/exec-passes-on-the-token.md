# `rollbook exec` gives the agent the cluster's token

**Found by** a model testing the limits from outside.

**How it showed** An agent read `ROLLBOOK_TOKEN`, which its launcher needed to make the key, and finished its own rollout with a reward.

**Cause** The whole environment was passed on.

**Fix** The token and the model servers' keys are left out. The program first starts again without them, since `/proc` would show them in the relay.

**Test** `tests/agent/test_exec.py`, `test_neither_the_agent_nor_its_relay_has_the_launchers_secrets`.
