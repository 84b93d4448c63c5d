# An abandon in a hold misses a reply that was asked for again

**Found by** the simulator.

**How it showed.** A rolling checkpoint had a call as unconfirmed, though the trainer had abandoned it during the rollout's hold.

**Cause.** The restored agent had asked again in that hold, which discarded the call, so the abandon found nothing to do. The cut then put that discarding off, since the snapshot may be from before the request.

**Fix.** The abandon makes the discarding final.

**Test.** `core/test_calling_off.py`, `test_an_abandon_in_a_hold_covers_a_reply_that_was_asked_for_again_there`.
