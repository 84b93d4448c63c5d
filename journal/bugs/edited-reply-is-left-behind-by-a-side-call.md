# A side call leaves behind an edited or equal reply that the restored agent has (partly open)

**Found by** a model checking a record of clients' requests.

**How it showed.** A restored agent went on from a reply that it had trimmed, or that two draws had both given. Its next side call or fork left that reply behind, though it was on the rewarded line.

**Cause.** Only a quote that names one call spared it. The rule for edits applied only to requests that were in the checkpoint.

**Fix.** An `ambiguous` quote spares its candidates, unless one of them is already left behind, discarded or from after the restore.

**Cost.** None.

**What failed.** Without those exceptions, an old agent or a second restore brought back an unread reply in 12 of 20,000 stories.
An edited quote was at first made to spare the calls that answered the turn before it. A model testing from outside found that any foreign turn there, such as a harness's "(interrupted)", then kept an unread reply in the samples. That part was undone.

**Still open.** The edited reply is left out.

**Test.** `tests/core/test_changed_quotes.py`, `test_a_side_call_does_not_leave_behind_an_edited_reply_that_the_restored_agent_has` is expected to fail. `test_nor_does_a_side_call_leave_behind_both_of_two_equal_replies` shows the fix.
