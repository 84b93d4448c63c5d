# Timed saves stop if the trainer renames its checkpoint's folder

**Found by** a model testing clients and connectors from outside.

**How it showed.** A loop that saved under a temporary name got no timed saves, and no warning.

**Cause.** A folder that had gone was passed over.

**Fix.** The runner looks for the folder whose file has the same checkpoint and step, and warns if there is none.

**Cost.** None.

**Test.** `tests/trainers/test_saving.py`, `test_saves_follow_a_folder_that_is_renamed`.
