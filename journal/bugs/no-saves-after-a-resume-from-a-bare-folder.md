# No rollout is saved in the first step after a resume from a folder with no file

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** A job resumed from another directory's checkpoint, which had no `rollbook.json`. Its timed saves wrote nothing until the next step.

**Cause.** The stand-in folder was named after the ledger's checkpoint in that file, so without one there was no stand-in.

**Fix.** The paths, sizes and times of the folder's files name it instead. If any changes, the saved rollouts start again. A tester found that the first version entered no linked directory, and that the second raised on an unreadable one.

**Test.** `tests/trainers/test_resumes.py`, `test_timed_saves_go_on_after_a_resume_from_elsewhere_with_no_file`.
