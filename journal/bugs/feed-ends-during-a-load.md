# The feed of endings says that it is whole during a load

**Found by** a model testing the trainer's guide from outside.

**How it showed** After a live-first load and a restore, the guide started sandboxes for 60 finished rollouts.

**Cause** The feed said that there was no `more`, though the ended rollouts had yet to come.

**Fix** It says `more` and `loading` until they are in. `endings` and `follow(wait=False)` wait while endings keep coming.

**Cost** A trainer that lists the endings after such a restore waits for the load.

**Test** `tests/archives/test_live_first.py`.
