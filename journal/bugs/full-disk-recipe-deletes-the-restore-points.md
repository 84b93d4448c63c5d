# The manual's recipe for a full disk deletes the trainer's restore points

**Found by** a model that read the manual's caveats, and then shown on real processes.

**How it showed.** After the recipe only `tidy` was left, with no metadata, and the example trainer died at every start.

**Cause.** The recipe committed a checkpoint in the trainer's place and kept only that. It also deleted endings that the trainer had not read. The
guide and the example restored the last checkpoint, whoever had taken it.

**Fix.** The recipe keeps the trainer's latest checkpoint, and leaves rollouts and new checkpoints to the trainer. The guide and the example restore
only their own, so the manual's other commands do not stop them either.

**Cost.** None.

**Test.** `tests/samples/test_example.py`, `test_it_resumes_after_the_recipe_for_a_full_disk_and_from_an_archive`, which reads the recipe from the
manual.
