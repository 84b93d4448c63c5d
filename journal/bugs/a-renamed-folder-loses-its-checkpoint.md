# A folder that was renamed during a save lost its checkpoint

**Found by** an outside tester, a model.

**How it showed.** The trainer renamed the last step's folder while `Runner` tidied, and a resume from it started every rollout again.

**Cause.** The directory was listed once, and a folder that had gone or could not be read counted as naming nothing.

**Fix.** Nothing is deleted unless every folder was read between two equal listings, and the job's id is still there.

**Test.** `tests/trainers/test_folders.py`: `test_a_folder_that_is_renamed_while_the_others_are_read_is_found` and `test_nothing_is_taken_for_unnamed_while_a_folder_cannot_be_read`.
