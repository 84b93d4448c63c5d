# An upgrade changes the samples of an earlier release's roll

**Found by** a model testing upgrades from outside, before any release had it.

**How it showed.** A roll that commit 9df9051 took trained on three replies, and on none after the upgrade.

**Cause.** The book began to keep a repeat of an equal request. A cut's fact names requests by their places, so in an old log it then postponed the wrong one.

**Fix.** A request with no tick of its own is from an old log, and is folded as it was then.

**Test.** `tests/core/test_dated_proofs.py`, `test_a_log_of_format_8_keeps_its_requests_in_the_places_that_its_cuts_name`.
