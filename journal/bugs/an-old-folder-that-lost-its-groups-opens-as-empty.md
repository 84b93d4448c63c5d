# A folder of 0.4.0 that had lost its list of groups opened as empty

**Found by** the project, which had listed it as left open.

**How it showed.** With no group under way, `groups` gave the consumed ones again.

**Cause.** That release wrote no list before the first call of `groups`, so a missing one may be right.

**Fix.** A list in an earlier step's folder shows that this one's is lost, and `groups` then refuses. A lone folder shows nothing, and refusing it would shut out folders that are whole.

**Test.** `trainers/test_guards.py`, `test_an_earlier_releases_folder_that_has_lost_its_list_and_has_no_member_gives_no_group`, whose lone case is expected to fail.
