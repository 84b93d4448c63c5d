# A load that met a damaged file never ends, even once the archive is repaired

**Found by** a model testing the operator's tools from outside.

**How it showed.** A live-first load waited for a rotted pack. The manual's repair wrote a manifest with more parts, which the load refused for good.
The restored run could not checkpoint.

**Cause.** The load's progress was a count of parts, tied to one archive and one number of parts. With an equal number and another division it would
have skipped some.

**Fix.** The record has a digest of the list that it counts. If the list changes, the load starts again and the shards pass over what they have. A
load that names another archive goes on from there. The rows are counted before the seal, so a shortfall starts it again too. Saves list no empty
parts.

**Cost.** None. [Checkpoints during a load](no-checkpoint-until-a-load-ends.md) came later.

**Test.** `tests/archives/test_done.py`, `test_a_load_that_met_damage_ends_with_any_sound_copy`.
