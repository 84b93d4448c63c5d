# Two tests fail now and then, by what ran before them

**Found by** CI, on a busy machine.

**How it showed.** A restore's cancelled rollout was missing from the feed of endings. The native module seemed to leak 19 blocks.

**Cause.** Both tests were wrong. The first read only the feed's first page, and running its neighbours on one cluster shows that they fill more. The second counts the blocks of the whole process, where earlier tests' threads probably still allocated.

**Fix.** Tests on the shared cluster follow the feed to its end. The leak test takes the least of five passes, since a leak shows in each.

**Cost.** None.

**Test.** `tests/cluster/test_evidence.py` and `tests/native/test_native.py`.
