# A commit keeps a dead sandbox's rewind waiting

**Found by** an outside tester, a model.

**How it showed.** A sandbox vanished as its held reply was sent. Its rewind waited 10 s.

**Cause.** A commit gives a silent client 10 s and not 3. A rewind's call for the outcome shortened only the wait for a receipt.

**Fix.** That call now ends the longer patience too, for an ending as well.

**Test.** `sim/test_receipts.py`, `a_rewind_ends_a_commits_patience_with_a_silent_client`.
