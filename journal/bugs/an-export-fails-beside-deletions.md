# An export of the run fails if a rollout is deleted meanwhile

**Found by** a model testing the operator's tools from outside.

**How it showed.** Beside a trainer that deletes what it has learnt from, 7 of 12 exports ended with "The rollout was deleted".

**Cause.** Rows are read after their outlines, a page at a time, and the shard refuses a page that has a deleted rollout.

**Fix.** A listing of the whole run then reads the page's rollouts one by one, and passes over what is left of any that has gone.

**Test.** `tests/samples/test_deleted_meanwhile.py`.
