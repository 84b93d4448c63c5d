# New groups after going back are cancelled

**Found by** an outside tester, a model. No release had it.

**How it showed.** A trainer went back to earlier weights during a save, and called `groups` anew. That raised `CancelledError`.

**Cause.** The release of the groups under way waited for the save. The new call joined their old tasks, which the release then cancelled.

**Fix.** No group starts until such a release has ended.

**Test.** `tests/trainers/test_groups.py`, `test_groups_that_are_asked_for_anew_after_going_back_wait_for_a_save_under_way`.
