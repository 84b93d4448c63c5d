# The example trainer deletes an operator's checkpoints

**Found by** a model reading the examples.

**How it showed** By reading: a checkpoint that an operator took would be gone after two steps.

**Cause** `training_loop.py` resumed by its prefix, but called `keep_last` with none.

**Fix** It gives the prefix to both.

**Test** `tests/samples/test_example.py`, `test_it_resumes_after_the_recipe_for_a_full_disk_and_from_an_archive`.
