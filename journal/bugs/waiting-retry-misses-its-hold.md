# A roll leaves out a held reply whose client had asked before the hold

**Found by** a model testing the core from outside.

**How it showed.** A connection died silently as its reply was sent. The keyed retry came before the hold, waited for that send's outcome, and took
the reply at the release. The checkpoint had the call only as unconfirmed.

**Cause.** A hold notes the requests that have a claim, and one that is told to wait has none.

**Fix.** An arrival says whether it has waited. No hold is answered while a send is open, so such a request is in the snapshot, and it joins the hold.

**Cost.** One new fact, `Joined`, and one field in `Arrive`.

**Test.** `tests/core/test_verdicts.py`, `test_a_retry_that_was_waiting_for_a_send_when_the_hold_began_has_its_reply_held`.
