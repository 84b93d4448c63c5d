# A killed CRIU breaks its sandbox, and the agent is blamed

**Found by** an outside tester, a model.

**How it showed.** CRIU got SIGKILL in a snapshot. The agent then exited with 133, or got EPERM from a socket. That spent a try, and the task started again though it had a snapshot. With `exit_codes=None`, such an exit would be judged.

**Cause.** The driver let a sandbox run on after any failed snapshot, though only CRIU can undo what it does to the processes.

**Fix.** A mark in the sandbox's folder is made before CRIU runs, and removed once CRIU has answered runc, with success or not. Without an answer the sandbox is ended, and a marked one has no exit code. So it is lost, and is rewound. CRIU's log would tell too, but a full disk cuts that short.

**Test.** `sandboxes/real/test_state.py`, `test_a_sandbox_runs_on_after_a_failed_snapshot_only_if_criu_has_given_it_back`.
