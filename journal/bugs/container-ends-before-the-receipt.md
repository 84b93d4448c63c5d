# A container's end kills the relay before its last receipt leaves

**How it showed** Under `sh -c 'rollbook exec -- agent; true'` in a container, the agent's last call stayed in doubt.

**Cause** The command became the agent, so the shell ended with the agent, and the container with the shell. Only as process 1 did the command stay behind.
Even then, the relay could end before the thread that watches a reply had noted its receipt.

**Fix** The command stays behind whenever it is in the session of process 1, and the relay waits for each reply that is with the agent.
That parent must pass for the agent. It dies of the agent's signal. The relay kills the agent if the parent is killed, and stops it within 0.25 s if the parent is stopped.
The relay is in the same group, so a signal that it has had too is not passed on a second time.
At first the parent acted on real-time signals and those of job control itself, which an outside check found. It now passes those on too, and stops when its agent does.

| Other ways | Why not |
| --- | --- |
| Send the receipt before the reply's last byte | It would claim a read that has not happened |
| Always stay behind | A launcher with a session for each agent would lose the exact `SIGSTOP` by process id, and the id itself. One that destroys a sandbox from outside the moment its agent ends still gives `last_call` |
| Trace the agent, so that its end is reported late | Many sandboxes forbid it, and it keeps debuggers out |

**Test** `tests/agent/test_exec.py`, `test_a_container_outlasts_the_receipt_for_its_agents_last_reply` and the next three.
