# A checkpoint that waited for a load stopped every later autosave

**Found by** a model testing the storage fixes from outside.

**How it showed.** A run took a checkpoint during a load that was stuck, and then restored a sound one of its own. None of its later checkpoints was saved.

**Cause.** Checkpoints are saved in order, and the first one's `still_loading` ended each round. It came with [checkpoints during a load](no-checkpoint-until-a-load-ends.md).

**Fix.** A round passes over those that wait for a load, and another round begins when they no longer do. They count as unsaved meanwhile.

**Cost.** Such a checkpoint may be saved after newer ones.

**Test.** `tests/archives/test_done.py`, `test_a_checkpoint_that_waits_for_a_load_holds_up_the_saving_of_no_other`.
