# SIGTERM during a failing restore emptied the folder's save

**Found by** an outside tester, a model.

**How it showed.** The archive was away, and the stuck job was cancelled. Its last save wrote an empty file over the folder's, and released the real checkpoint.

**Cause.** The folder became the job's target before its restore had succeeded.

**Fix.** A failed restore leaves no target, and the trainer's own `save` of that folder and step is refused.

**Test.** `tests/trainers/test_folders.py`: `test_neither_a_notice_nor_a_save_writes_to_a_folder_whose_restore_has_failed`.
