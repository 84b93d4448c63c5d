# Our clients die once all of the first hosts have been replaced

**Found by** an outside tester, a model.

**How it showed.** Three hosts were replaced one by one, the agents' own first. Both clients failed at the third, though the cluster was whole throughout.

**Cause.** They asked only the worker in their URL for the list. The HTTP client did so only every ten minutes.

**Fix.** Both ask the worker in use: as soon as they come to it, and then every minute, also while a call waits. A list counts only if its giver is in it, by one function that they share. So a removed host's list no longer empties the HTTP client's.

**What remains.** An agent that makes no call while every host that it knows is replaced needs a `dns_name` or a spare.

**Tests.** `agent/test_lost_sight.py`, `test_it_outlives_all_of_the_workers_that_it_first_knew` and the next two.
