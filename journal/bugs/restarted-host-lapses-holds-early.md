# One restarted host makes holds lapse early

**Found by** a model trying to break [the fix for a wait that nobody can date](restarted-leader-starts-a-holds-time-again.md).

**How it showed.** A host was killed 1 s into a hold and started again. 9 of 36 holds lapsed 11 s after their first reply was ready, and lost their snapshots.

**Cause.** Its keeper took the lead back before the retries' replies were ready. It had read those waits late and their worker was lost, so it took the time to be up, though the leader before it knew better.
The oracle would have missed this, since that fix had it excuse a lapse after any loss of a worker, even one long before the roll.

**Fix.** A leader tells a copy that is catching up how long each hold has kept replies, and when a break would start that count again. The same run cut all 36. The oracle's excuse needs a restarted keeper too, and a request that was open about when the hold began, or later.

**Cost.** One field in a message, which is empty outside a roll.

**Test.** `tests/sim/test_held_replies.py`, `a_host_is_lost_and_is_back_in_the_lead_before_the_retry`, and `tests/sim/test_oracle.py`, `test_faults_from_before_a_hold_excuse_no_early_lapse`.
