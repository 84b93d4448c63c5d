# A turn that the harness wrote costs a prompt of ids its link (partly open)

**Found by** a model testing recent fixes from outside.

**How it showed.** A loop that only appends had a model turn that its harness wrote. Each draw of a best-of-n after the first was `unresolved`, and its sample split. So was the call of a restored agent whose tool gave another result.

**Cause.** The fix for [cut replies behind a pruned result](pruned-ids-are-verified-to-an-ancestor.md). Once a call has gone on from the longest match, a further whole turn of the model's may be that call's reply with a cut.

**Fix.** A call with the very same prompt no longer counts, since the prompt cannot have its reply. That mends best-of-n.

Nor does a call whose prompt had that turn too. Its mark has digests of the prompt's last 8 KiB of text, in blocks, and those up to the turn's header must all agree with the new prompt at the same places.

**Still open** where those digests do not reach the turn, which is about 1,400 ids back, or where one block has both its header and the changed result. Only the stored row has more. The rule stays, since the wrong links that it prevents are worse than a split sample.

**Cost.** About 50 checksums for each such call.

**Test.** `tests/core/test_changed_histories.py`, `test_a_turn_that_the_harness_wrote_costs_a_second_call_no_link`. In `tests/core/test_id_turns.py`, the long case of `test_a_restored_agent_keeps_its_link_past_a_turn_that_the_harness_wrote` is expected to fail.
