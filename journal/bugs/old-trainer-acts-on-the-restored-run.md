# An old trainer acts on the restored run

**Found by** a model reading the journal, and shown on real processes by another.

**How it showed** A trainer that was frozen through a restore woke, set the weights and the model servers, committed checkpoints with its stale
metadata, deleted the new trainer's with `keep_last`, and restored.

**Cause** Only requests about rollouts took a `timeline`. The client's `restore` looked up the present one.

**Fix** Every request that changes anything takes `timeline`. `View.update` checks it in the compare-and-set, and a step of an open attempt checks the
attempt's own. A `save` and a `verify` write no record, so they check it as they begin. The client sends its own. Its `restore` adds a `request_id`,
which the new timeline's record keeps, so that only its own repeat counts as one.

**Cost** One `GET /v1/timeline` at a client's first change. A client that outlives another's restore must call `enter_timeline`. The run's record has
new fields.

**Test** `tests/cluster/test_stale_requests.py`, `test_no_request_of_an_ended_timeline_changes_anything`,
`test_a_trainer_that_slept_through_a_restore_changes_nothing` and `test_a_restore_is_repeated_only_by_its_own_request_id`.
