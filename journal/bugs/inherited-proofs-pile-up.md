# The proofs of ambiguous requests pile up, and can name a missing call

**Found by** a model testing the ledger's rules from outside.

**How it showed.** A memory image did 1,500 turns again with the same replies. They took 85 MiB, against 2 MiB the first time. In another run, a request after a restore got 500 on every try, and its shard changed leader.

**Cause.** A request with an `ambiguous` link copied all that its candidates' requests had shown, so that the chain of proofs could pass them. Each redone turn thus named all before it. One of those calls could also be one that a restore had left out.

**Fix.** If the request proves a row, which leads to the rest, only the nearest four matches and echoes are copied. So are only calls that its sender may still have.

We first copied nothing then. A tester showed that this masked whole lines: a call's requests prove only what they all show, and a retry that found a late twin shared nothing with its first try. Marks were lost from view too.

**Test.** `tests/core/test_lookalikes.py`: `test_each_of_many_redone_turns_keeps_few_proofs` and `test_a_quote_of_two_equal_draws_is_served_though_a_restore_dropped_what_they_showed`.
