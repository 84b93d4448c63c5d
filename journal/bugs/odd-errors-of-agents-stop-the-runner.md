# A cancellation or an exit inside an agent stops the job or its saves

**Found by** a model testing the trainer adapters from outside.

**How it showed.** An agent that awaited a cancelled helper, or whose tool called `sys.exit()`, stopped the job at its first try. A snapshot that was cancelled
ended all timed saves in silence. An agent whose clean-up raised was started again by `release`, which then waited for it.

**Cause.** The runner told its own cancellations from an agent's failures by the type of the error.

**Fix.** Agents and snapshots run in asyncio tasks of their own. Whatever they raise is a failed try, unless the runner is stopping them. Timed saves log any
error and go on.

**Cost.** None.

**Test.** `tests/trainers/test_saving.py`, `test_any_error_of_an_agent_or_a_snapshot_is_tried_again` and
`test_releasing_does_not_start_an_agent_again_whose_clean_up_raises`.
