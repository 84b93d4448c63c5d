# The status says that one full host refuses calls

**Found by** a model testing full disks from outside.

**How it showed.** With one host full and standing aside, calls went on, but `rollbook status` and the alert said that they were refused.

**Cause.** The words were older than standing aside.

**Fix.** They name both outcomes. Each shard's own line says whether its copy stands aside.

**Cost.** None.

**Test.** `tests/client/test_status.py`, `test_one_full_disk_is_not_said_to_refuse_calls_for_certain`.
