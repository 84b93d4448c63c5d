# A redrawn reply shows no restart if its adapter was replaced

**Found by** a model reading every way in which a reply is drawn again.

**How it showed.** A generation was lost, and the next try was refused since the adapter had been unloaded. The reply under the new name had `restarts` 0.

**Cause.** The count was kept by the tries under one name.

**Fix.** The call keeps it through a refusal.

**Test.** `test_a_reply_that_was_lost_under_the_old_name_counts_as_a_restart` in `tests/engines/test_served_as.py`.
