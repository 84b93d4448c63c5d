# An old agent's receipt puts its line back into the samples

**Found by** a model testing the rule for agents that outlive a restore.

**How it showed.** One receipt from the old agent had all of its calls trained on with its restored copy's reward.

**Cause.** A receipt counted as the trainer's ack, which outranks `left_behind`.

**Fix.** Only the trainer's ack does. A receipt for a checkpoint's call still clears the mark as it arrives.

**Cost.** None.

**Test.** `tests/core/test_survivors.py`, `test_an_old_agents_receipt_does_not_bring_its_line_back`.
