# Tries that one client loses spend the others' retries (open)

**Found by** a model trying to break [the fix for retries among open tries](retry-is-taken-for-another-clients.md).

**How it showed.** In best-of-32 with no key, two retries and 8% of tries lost, 21 of 384 clients got no reply. Before that fix 11 did, and with keys none.

**Cause.** The retry of a lost try ends every open try that counts one less. After one client has lost two, all are on their last try, and any loss is then final.
A client that gave up one of the open tries, and left its socket open, sends the same request. That run needs the try ended, and this one needs it spared.

**What failed.** [Five other rules, alone and together](../keyless-retries.md#sparing-the-other-clients-retries). Those that win the loss back put more unseen replies in checkpoints, which is worse.

**Test.** `tests/core/test_repeats.py`, `test_tries_that_other_clients_lose_leave_a_client_a_retry_for_a_fault_of_its_own`, whose second case is expected to fail.
