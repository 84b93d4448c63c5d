# A turn that the harness wrote costs a prompt of ids its link (partly open)

**Found by** a model testing recent fixes from outside.

**How it showed.** A loop that only appends had a model turn that its harness wrote. Each draw of a best-of-n after the first was `unresolved`, and its sample split. So was the call of a restored agent whose tool gave another result.

**Cause.** The fix for [cut replies behind a pruned result](pruned-ids-are-verified-to-an-ancestor.md). Once a call has gone on from the longest match, a further whole turn of the model's may be that call's reply with a cut.

**Fix.** A call with the very same prompt no longer counts, since the prompt cannot have its reply. That mends best-of-n.

**Still open** where the two prompts differ. The ledger's list of replies does not say whether the other call's prompt had that turn too. No fix was tried. The rule stays, since the wrong links that it prevents are worse than a split sample.

**Cost.** None.

**Test.** `tests/core/test_changed_histories.py`, `test_a_turn_that_the_harness_wrote_costs_a_second_call_no_link`. Its second case is expected to fail.
