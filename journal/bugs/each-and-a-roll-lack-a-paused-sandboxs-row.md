# `each` and a roll lack a row that a plain pause has

**Found by** an outside tester, a model, for `each`. We found the same in a roll by reading.

**How it showed.** Sandboxes were frozen as their replies reached them. A plain commit had all 6 as rows, and one after `each` had 5 as unconfirmed.

**Cause.** Only a send that a checkpoint counts on can pass for paused. `reopen` counted only the replies that it let go, and a hold counted none.

**Fix.** `reopen` counts every send of its rollouts from before the close, and a hold tells the workers of the sends that it waits for.

**Tests.** `agent/test_behaviours.py`, "is paused as its reply leaves"; `sim/test_receipts.py`, `a_sandbox_that_was_paused_as_its_reply_left_has_its_row_in_a_roll_too`.
