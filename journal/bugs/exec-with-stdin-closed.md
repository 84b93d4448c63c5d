# `rollbook exec` has no relay if stdin is closed

**Found by** a model testing the clients from outside.

**How it showed** With `<&-`, the agent's connections were refused.

**Cause** The port got descriptor 0, which the relay then pointed at `/dev/null`.

**Fix** The relay moves it above 2 first.

**Test** `tests/agent/test_exec.py`, `test_it_needs_no_standard_streams`.
