# A reply that is restored from two rolls loses the bound on its weights

**Found by** the record of `long` in [the outside check](../independent-check.md), in one of 4,342 cases.

**How it showed.** A reply began in a roll, under weights that the roll lacked. After the restore it went on from its saved tokens, was saved in a second roll, and was restored again.
The tokens from between the restores had neither a version nor a `since`, so a trainer could not tell how stale they were.

**Cause.** The first restore rightly took away the version under which the reply began, but did not put the roll's bound in its place. The second roll's label starts from that version.

**Fix.** A reply that takes over saved tokens begins at that bound.

**Test.** `tests/engines/test_saved_labels.py`.
