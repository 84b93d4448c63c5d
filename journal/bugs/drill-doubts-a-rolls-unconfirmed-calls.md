# The drill doubts a roll's rightly unconfirmed calls

**Found by** `drill scale`, with 100,000 rollouts on 32 hosts and a rack cut off during a roll.

**How it showed.** Six of the roll's 16 unconfirmed calls were `wrongly unconfirmed`. The report named five, and we traced those.

**Cause.** Three came from the restored checkpoint, whose clients had left as their replies were sent. The drill never read that checkpoint's unconfirmed calls.

Two were held replies whose worker was cut off at the release, after their permission to send. Their clients retried elsewhere 6 and 8 s later, and got replays. The commit came 30 s after the release, with `on_doubt=refuse`.
The drill allowed a lost worker's doubt only with `keep`.

The checkpoint is right:

- Nobody knows whether the client took the reply at the release, and the replay is past the cut. So it is no row.
- The replay ended the doubt, so nothing is left to refuse the commit. The simulator's oracle has the same rule.
- The snapshot is from before the release. Its agent asks again after a restore, which discards the call and draws a new reply. It loses no reply that it had, and is trained on none that it lacks. One generation is done again.

**Fix.** The drill reads the restored checkpoint's rollouts and unconfirmed calls. It also allows a call whose request waited from the close to the release, whose own worker was lost then, and whose reply went to a retry that was sent before the commit ended.

**Cost.** One more listing before the restore.

**Test.** `tests/sim/test_rolling.py`, `a_retry_ends_the_doubt_of_a_released_reply_before_the_commit`, and `tests/drill/test_evidence.py`, `test_a_roll_commits_a_released_replys_doubt_only_if_a_retry_ended_it`.
