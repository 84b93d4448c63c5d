# A refused request's proof is dated wrongly, or lost

**Found by** a model testing the ledger's rules from outside.

**How it showed.** A request got `budget_spent`, and was all that proved the agent's last reply. If that came in a hold and the rollout then ended, the roll's checkpoint masked the reply.
If it came in a pause or after a cut, the next checkpoint trained on the reply, but not once it was saved and loaded. A request that got `too_many_calls` proved nothing at all.

**Cause.** Refused requests had a path of their own. It dated them in the next epoch as soon as the rollout was held, where other requests move only at a cut.
And the book read a fact's epoch from its `epoch` field, which refusals and replays lack, so a save took their block for unchanged.

**Fix.** `Book._keep_request` keeps and dates every request, and `facts.epoch_of` reads a request's epoch. Both final refusals keep their requests.
The test of a lapse also met a hold that lapsed while its rollout was on the shelf: the fact was folded before the record had been asked for. That order is now right.

**Cost.** A life keeps at most 2,048 refused requests. Later ones still settle the calls that they quote, but prove nothing for training.

**Test.** `tests/core/test_settings.py`, from `test_the_proof_of_a_request_that_is_refused_in_a_hold_is_postponed_only_by_its_cut` on. For the whole kind, `tests/core/test_lasting_verdicts.py` now has budgets, pauses and rolls,
reuses a block whenever a save would, and compares the loaded copy with the restored one field by field. Building one copy from the other was not tried, since it makes three objects for each restored call.
