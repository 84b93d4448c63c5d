# A late commit with no epoch commits the next attempt

**Found by** an outside tester, a model, for a commit with `Rollbook-After`. The commit that names nothing was a known issue, marked as one that no server could fix.

**How it showed.** A commit waited in a frozen worker's socket. The trainer prepared the name again, and the worker woke and reopened that attempt in the middle of its snapshots. The restored agent got 410.

**Cause.** A commit with no `epoch` acted on whichever attempt was open. Only a refused one with a `request_id` left a note that could stop its copy.

| Option | Verdict |
| --- | --- |
| Note every answer to such a commit | The tester's patch. It misses a first try that nobody has answered, as when the trainer times out and aborts. It also made a committed checkpoint's answer depend on one more write |
| Always require `epoch` | Exact, but it breaks the manual's first example, where no mistake is possible |
| Refuse only if a commit of the earlier attempt was seen | It misses the same first try |
| **Refuse if the name has had an attempt that was prepared or opened** | Chosen. No commit can be on its way for any other |

The run keeps the last 64 such names of the timeline, as it does request ids. A `Rollbook-After` from the open attempt is proof too.

**Cost.** A trainer over plain HTTP that prepares a name again after a failed pause must now give the epoch. Our own tests did that in 25 cases. The Python client and the commands always send it.

**Beside it.** A `prepare` with that header and no id, which was answered 409 since its name was committed, left no note. Its copy closed the gate once the name was deleted.

**Tests.** In `tests/cluster/test_named_attempts.py`: `test_a_late_commit_with_no_epoch_spares_the_next_attempt` and `test_a_late_beginning_that_found_its_name_committed_begins_nothing_once_that_is_deleted`.
