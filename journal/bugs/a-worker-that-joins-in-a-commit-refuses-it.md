# A worker that joins during a slow commit refuses it

**Found by** a model testing checkpoints from outside.

**How it showed.** A commit that was sent 4 s into a pause of at most 10 s waited for a slow reader. A host came back meanwhile, and it was refused as `pause_limit`.

**Cause.** The newcomer closed its gate, and was not released until that wait was over.

**Fix.** The commit starts its round again as soon as the roster changes.

**Test.** `tests/sim/test_joining.py`.
