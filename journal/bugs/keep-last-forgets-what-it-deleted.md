# `keep_last` forgets what it deleted if its answer is lost

**Found by** a model testing the clients from outside.

**How it showed** It reported nothing, so the guide's trainer kept those snapshots for ever.

**Cause** The client's retry found nothing left to delete.

**Fix** The client asks for a dry run, and deletes those checkpoints by name and epoch.

**Cost** Three requests in place of one.

**Test** `tests/client/test_client.py`, `test_keep_last_names_what_a_try_with_a_lost_answer_deleted`.
