# A task with no settings has no snapshot before its first call

**Found by** an outside tester, a model.

**How it showed.** `runner.fork` said that it had ended, and no rolling save had it.

**Cause.** A roll takes only the rollouts that the ledger has, and only settings or a call began one.

**Fix.** A roll or a fork first starts the rollouts of such tasks, once for each try. Starting every rollout at once would refuse an agent that starts its own.

**Tests.** `trainers/test_in_sandbox.py`, `test_a_task_with_no_settings_has_a_snapshot_before_its_first_call`.
