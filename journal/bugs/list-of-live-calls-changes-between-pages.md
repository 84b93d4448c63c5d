# A list of a live rollout's calls breaks off, or repeats a row

**Found by** a model testing the core from outside.

**How it showed.** A call was open on one page, and answered and continued before the next. With tokens, the list then ended with no last line. After
a restore, an ack between two pages made a row come twice.

**Cause.** A row's tokens are a difference from its parent's, which the earlier page had lacked. The cursor counted only the listed calls, and an ack
lists one more.

**Fix.** A call whose parent an earlier page lacked is left out, since it arrived after the list began. Cursors count all of a rollout's calls.

**Cost.** None.

**Test.** `tests/core/test_paging.py`.
