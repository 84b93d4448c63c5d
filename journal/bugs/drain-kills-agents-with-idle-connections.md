# A drain kills agents that have several idle connections

**Found by** a model testing the clients from outside.

**How it showed.** With `dns_name`, agents that made four calls in parallel between turns died of 503 `worker_stopping` when one host was drained.

**Cause.** The [earlier fix](graceful-restart-kills-agents.md) closed only the refused call's connection. Each of the SDK's tries took the next one in its pool.

**Fix.** When the port stops listening, every idle connection is closed, and so is each busy one once its answer has been written.

**Cost.** Control clients and proxies lose their idle connections to that worker too.

**Test.** `tests/front/test_port.py`, `test_a_locked_door_closes_each_connection_once_it_is_idle_and_its_answer_has_left`.
