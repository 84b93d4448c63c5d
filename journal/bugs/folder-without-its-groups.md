# A folder that had lost its list of groups repeated the dataset

**Found by** an outside tester, a model.

**How it showed.** A saver replaced its folder, a later save put only `rollbook.json` back, and the resume gave every group again.

**Cause.** A folder with no list passed for one that was saved before any group.

**Fix.** Every `save` writes the list, which format 5 of `rollbook.json` says. `groups` refuses such a folder without it. An older folder with no list opens, and gets an empty one, unless its tasks are named as groups' members. One that lost its list and has no such task cannot be told apart.

**Test.** `tests/trainers/test_guards.py`, `test_a_folder_that_has_lost_its_list_of_groups_gives_none` and the test after it.
