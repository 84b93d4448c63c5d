# verl's estimators see padding, and only part of a rollout

**Found by** an outside tester, a model.

**How it showed.** Under OPO, once a rollout had two samples, each mini-batch with padding had a NaN gradient and was skipped. `grpo_passk` crashed on one row of padding.
By the code, GPG's scale counted padding, a rollout whose last sample was rejected got no advantage, and only the last sample's KL penalty counted.

**Cause.** The adapter borrowed verl's function for GRPO, which lets the last sample stand for its rollout and takes padding for a group. OPO got every row.

**Fix.** The adapter makes one row for each rollout, with its score, all its trained tokens and all its KL penalties, and leaves padding out. OPO takes that path too.
REINFORCE++ with a baseline now whitens over all of a rollout's tokens.

**Cost.** None.

**Test.** `check_as_if_whole` in `tests/trainers/programs/verl_scoring.py` compares eight estimators with verl's own on unsplit rollouts.
