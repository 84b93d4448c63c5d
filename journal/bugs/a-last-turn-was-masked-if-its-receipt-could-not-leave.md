# A last turn was masked if its receipt could not leave

**Found by** an outside tester, a model.

**How it showed.** An `InSandbox` agent read its last reply and exited, as its tunnel went away for 15 s. The rewarded sample lacked that reply.

**Cause.** `exec` gives a receipt up after 12 s. It had noted the reply before the agent read it, so [the note proved nothing](latest-is-believed-with-no-receipt.md).

**Fix.** It notes a reply only once that has been read, and `"latest:ID"` stands for the receipt. If the agent has rollbook's HTTP client as well, the note is still made as the reply is passed on.

**Test.** `agent/test_exact_delivery.py`, `test_the_relays_note_does_for_a_last_receipt_that_could_not_leave`; `agent/test_exec.py`, `test_it_outlasts_its_last_word_if_it_notes_the_last_call`.
