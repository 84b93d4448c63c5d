# An unrelated entry in the directory stops every resume

**Found by** a model testing the trainer adapters from outside.

**How it showed.** An unreadable `lost+found` gave `PermissionError`, and an older step's empty file gave `DecodeError`.

**Cause.** A restore read every folder to learn which checkpoints were in use, and raised whatever that did.

**Fix.** A folder that the job cannot enter, or whose file cannot be decoded, needs no checkpoint. Any other trouble in tidying is logged. TRL's adapter passes
over files such as `checkpoint-5.tar`.

**Cost.** None.

**Test.** `tests/trainers/test_saving.py`, `test_other_things_in_the_directory_stop_no_resume_and_no_deletion`.
