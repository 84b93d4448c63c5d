# `rollbook exec` stays stopped in a container

**Found by** sending a stop and then `SIGCONT` to the command, its group and the agent, with and without a terminal. Four of the twelve never ended.

**Causes**

- On a terminal, the process that stays behind stops when its agent does. After a `SIGSTOP` and a `SIGCONT` of its own, it took the stop that the relay had passed on for a new one, and stopped again.
- Once it had followed its agent into a stop, nothing woke it if the agent alone was continued.

**Fix** It ignores its agent's `SIGSTOP` if it has just been continued itself. When it does follow the agent, it tells the relay, which continues it once the agent is no longer stopped.

**Test** `tests/agent/test_exec.py`, `test_on_a_containers_terminal_one_sigcont_ends_a_stop`.
