# `keep_last` deletes the newest checkpoints

**Found by** a model testing the operator's tools from outside.

**How it showed.** A new cluster loaded step-10, step-9 and step-2, restored step-2, and committed four more. `keep_last=3` kept step-9, step-10 and one of its own.

**Cause.** The list was ordered by epoch, and a loaded checkpoint keeps the epoch of the cluster that committed it.

**Fix.** The list goes by the dates of commits, as an archive does. A load raises the cluster's next date above the archive's, whatever the clocks say.

**Test.** `tests/core/test_resume_choice.py`, of `keep_last` and of a clock that is behind.
