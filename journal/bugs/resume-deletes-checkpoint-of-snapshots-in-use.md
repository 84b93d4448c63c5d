# A resume deletes the checkpoint whose snapshots it still needs

**Found by** a model testing the trainer adapters from outside.

**How it showed.** A save during verl's first validation copied the old snapshot ids into the new file, and deleted their checkpoint. With snapshots deleted as
the manual says, 0 of 4 rollouts went on.

**Cause.** Only each file's own checkpoint counted as in use.

**Fix.** A snapshot that is carried forward names the checkpoint that it was taken in, which stays while any file has it.

**Cost.** `rollbook.json` has two more optional fields. Earlier files open as they are.

**Test.** `tests/trainers/test_saving.py`, `test_a_snapshots_checkpoint_stays_for_as_long_as_a_file_has_the_snapshot`.
