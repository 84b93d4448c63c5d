# A retry that leaves at once strands its generation

**Found by** a model testing the core from outside.

**How it showed.** A snapshot dropped a call's connection, and then its retry's, within 8 ms of its arrival. Of 40 next tries, 21 generated afresh. Of 40 other such generations, 8 went on after `abandon`.

**Cause.** The shard had given the generation to the retry, whose worker never heard so, and therefore kept no orphan. Nothing named the generation again.

**Fix.** A call's outcome says if its worker never heard the answer to its arrival. The shard then takes the generation back, with facts that it already had. The same run had none of either.

**Cost.** One field in a message. Nothing stored has changed.

**Still open.** If the next try or an `abandon` reaches the shard before that outcome, as it can in a takeover, the generation is still stranded until it expires.
The next try could ask for each earlier generation in turn. That was not tried.

**Test.** `tests/sim/test_adoption.py`, `a_retry_is_dropped_as_it_arrives` and the script after it.
`test_a_generation_outlasts_a_retry_that_is_dropped_as_it_arrives_and_settled_late` is expected to fail.
