# A side call leaves behind an edited or equal reply that the restored agent has

**Found by** a model checking a record of clients' requests.

**How it showed.** A restored agent went on from a reply that it had trimmed, or that two draws had both given. Its next side call or fork left that reply behind, though it was on the rewarded line.

**Cause.** Only a quote that names one call spared it. The rule for edits applied only to requests that were in the checkpoint.

**Fix.** An `ambiguous` quote spares its candidates. An edited one spares the calls that answered the turn before it after the same replies, or those of them that begin like it. Neither does so if one of them is already left behind, discarded or from after the restore.

**Cost.** After a restore, an edited quote costs a look at the latest 1,024 calls.

**What failed.** Without those exceptions, an old agent or a second restore brought back an unread reply in 12 of 20,000 stories.

**Test.** `tests/core/test_changed_quotes.py`, `test_a_side_call_does_not_leave_behind_an_edited_reply_that_the_restored_agent_has` and the two after it.
