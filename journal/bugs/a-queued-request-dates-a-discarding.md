# A checkpoint lists a reply as unconfirmed beside its second draw

**Found by** a model testing the ledger's rules from outside.

**How it showed.** Two equal requests asked again for an unconfirmed reply. The one from after a pause's close reached the shard first. The checkpoint had the other's call, and still listed the first reply.

**Cause.** Only a request that found the call unconfirmed dated its discarding.

**Fix.** Every such request dates it, and the earliest epoch counts, as it does for a quote.

**Test.** `tests/core/test_lookalikes.py`: `test_a_checkpoint_with_a_second_draw_lacks_the_first_though_a_queued_request_came_before`, and the test after it.
