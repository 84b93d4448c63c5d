# `on_doubt="cancel"` fails for a rollout that the trainer ends in the pause

**Found by** a model testing checkpoints from outside.

**How it showed.** The checkpoint named the rollout in `doubted`, yet listed it to resume with no unconfirmed call. If it had been deleted too, the
commit was refused as `in_doubt`.

**Cause.** The trainer's ending belongs to the next epoch, and an ending is never replaced, so the cancel did not end the rollout inside the
checkpoint.

**Fix.** Such a rollout is put in `without`, so that a restore cancels it, and its doubt no longer stands in the seal's way.

**Cost.** One more command for each rollout that is cancelled for a doubt.

**Test.** `tests/core/test_verdicts.py`, `test_a_doubt_does_not_refuse_a_checkpoint_whose_restore_will_cancel_the_rollout`.
