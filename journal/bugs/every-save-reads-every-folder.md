# Every save read every earlier folder

**Found by** an outside tester, a model.

**How it showed.** With 100 agents' histories of 100 KB, a job's peak memory went from 0.2 GB at step 4 to 2.5 GB at step 40.

**Cause.** Each save parsed all folders' files into one list, to learn a few names. A resume did so twice.

**Fix.** A job reads each file once, one at a time, and keeps only its names.

**Test.** `tests/trainers/test_folders.py`: `test_each_file_is_read_once_for_a_resume_and_all_later_saves`.
