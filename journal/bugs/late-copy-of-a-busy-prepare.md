# A late copy of a `prepare` that found its name busy begins an attempt

**Found by** a model testing checkpoints from outside. It was [fixed later](late-copy-of-a-refused-request.md), at the price below.

**How it showed.** A dead trainer had left a name open. The new one asked a frozen worker and then another, heard `busy`, and aborted the old attempt. The frozen worker
woke and began an attempt that nobody ended. Calls then wait for up to 28 s, or a roll keeps other checkpoints out until its limit. Nothing is lost.

**Cause.** An id that is turned away from another attempt of the same name is not noted, so that its trainer can abort that attempt and send the same request again.

**What failed.** Noting the id in `beginnings` stopped the copy, and refused that trainer's retry as `request_spent` too. The two have the same bytes, and the manual
allows the retry.

**Test.** `tests/cluster/test_stale_requests.py`, `test_a_refused_request_acts_later_only_if_its_trainer_sends_it_again`, has both runs.
