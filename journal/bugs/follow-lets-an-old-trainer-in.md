# `follow` lets an old trainer into the new timeline

**Found by** a model testing the clients from outside.

**How it showed** A trainer with no cursor yet outlived a restore. It read the new timeline's endings, deleted one that the new trainer had not read, and finished a rollout with a stale reward.

**Cause** With no cursor the feed read the present timeline, and handing back its cursor moved the client there.

**Fix** With no cursor it names the client's timeline, if the client has one.

**Cost** A client that outlives another's restore must enter the new timeline before it follows from the start.

**Test** `tests/cluster/test_following.py`, `test_a_restore_stops_a_follower_that_has_no_cursor_yet`.
