# Later changes enter a commit that was not waited for

**Found by** two outside testers, both models.

**How it showed.** After a block with `wait=False`, the trainer changed its own dict, and `wait()` raised `metadata_changed` for a checkpoint that had committed. Weights that were set after a roll's early answer became its `newest_weight_version`.
And `each` used up a `without` that was an iterator, so the checkpoint listed rollouts with no snapshot.

**Cause.** Each read a live value later than the moment that counts: the client at every repeat, and the roll at its decision.

**Fix.** A block works out its commit's arguments once, as it ends, and keeps the metadata as bytes. A roll stores its newest version in the write that allows the early answer, as a pause does. The first patch copied the metadata only with `wait=False`, and left `without` open to later changes.

**Tests.** `tests/cluster/test_named_attempts.py`, `test_what_the_trainer_changes_after_its_block_is_not_in_the_checkpoint` and `test_each_leaves_a_without_that_is_an_iterator_whole`. `tests/core/test_versions.py`, `test_weights_that_are_set_after_a_rolls_early_answer_are_not_its_newest`.
