# After a load into the same cluster, a saved cursor repeats every ending

**Found by** two models, testing the operator's tools and the clients from outside.

**How it showed.** A checkpoint was deleted, loaded back and restored. The cursor in its metadata gave again every rollout that had been read. The
rolling example also died at each start in a new cluster, if it was killed there before its first checkpoint.

**Cause.** A load gives endings new places, and a cursor was checked only against the cluster's id. The example dropped its cursor only in the run
that loaded.

**Fix.** A shard refuses a cursor unless its timeline and the present one descend from the same load, or both from none. The guide and the examples go
on with no cursor when theirs is refused.

**Cost.** A trainer that restores a checkpoint loaded into its own cluster must handle `invalid_cursor`, as it had to in a new one. One more field
between hosts.

**Failed attempts.** Keeping the old places was only argued. Endings that a live-first load brings later would land behind the cursor, and existing
archives have no places.

**Test.** `tests/archives/test_moving.py`, `test_a_cursor_holds_across_restores_and_is_refused_across_a_load`; `tests/docs/test_trainers_guide.py`,
`test_a_checkpoint_that_was_loaded_back_trains_on_nothing_twice`.
