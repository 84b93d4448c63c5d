# A restore of a long name stopped all saves

**Found by** an outside tester, a model.

**How it showed.** After a restore of a name of about 200 characters, every save failed, and the next job resumed what had been given up.

**Cause.** The restore's marker had the name in its own, which passed 255 bytes.

**Fix.** A mark has no checkpoint's name in it.

**Test.** `tests/archives/test_model.py`, a third of whose names have 200 characters.
