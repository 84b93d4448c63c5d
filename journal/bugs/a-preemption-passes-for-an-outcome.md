# A preemption passes for an outcome

**Found by** two outside testers, both models, who sent SIGTERM to a job, its sandboxes and its cluster together. Sound rollouts were trained on with a reward of 0, in three ways:

- The last save kept snapshots of sandboxes that the signal had just ended, and the next job judged them.
- A runner whose handler the trainer had replaced heard of the notice up to a second late, and judged the exits meanwhile.
- The signal ended a judge's tests, and the last save kept that verdict.

**Cause** The only check came just before the judge, and took for granted that the runner hears first. Snapshots, verdicts, forks and async agents had none.

**Fix** An outcome, an error or a snapshot counts only once a second has passed with no notice. See [the rule and its cost](../preemption.md#the-last-moments-before-a-notice).

**Tests** `tests/trainers/test_last_moments.py`, and `tests/sandboxes/real/test_preemption.py` with CRIU and runc.
