# A restore trains on a reply that its checkpoint left out as superseded

**Found by** two models, testing checkpoints from outside and checking a record of clients' requests.

**How it showed.** A reply reached only a socket, and lost to an equal one that was held, or that had a receipt. Just after a restore the run trained
on the loser.

**Cause.** Only delivered calls were ranked, and the held one was now owed. A restore forgets receipts, since a disk snapshot may lack what the
process had read.

**Fix.** A restore notes on the loser which call beat it. That lasts through later checkpoints and archives, until the loser is proven or replayed.

**Cost.** One field on a call. A restore judges a rollout that has equal requests and a held call or a receipt.

**Test.** `tests/core/test_verdicts.py`, the two tests that begin `test_a_reply_stays_superseded`, and on real processes
`tests/cluster/test_evidence.py`, `test_a_restore_trains_on_no_reply_that_a_held_one_superseded`.
