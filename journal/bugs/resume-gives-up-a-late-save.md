# A resume gives up what the last job was still saving

**Found by** a model testing the operator's tools from outside.

**How it showed.** A job resumed step-1 while its predecessor saved step-2, and then deleted step-1's weights. Every later resume still gave step-1.

**Cause.** A resume counted as a decision to go back.

**Fix.** Only a restore by name, `fresh`, or a resume from another archive does.

**Test.** `tests/archives/test_newest.py`, of a job that was still saving.
