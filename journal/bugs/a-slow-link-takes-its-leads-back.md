# A host with a slow link took its leads back

An outside tester, a model, found it on the real programs.

**How it showed.** One host sent 10 Mbit/s. It stood aside, came back once it was idle, and was jammed again by its leads. Five of eight checkpoints were refused.

**The cause.** Its own traffic caused the losses, so their end proved nothing. Its keeper was also slow to notice them, since a knock that failed counted as no loss.

**The fix.** A keeper that stands aside amid losses rests as a starved one does: it leads nothing for four times `quarantine_s`, and twice as long each time.

**The test.** `tests/sim/test_unfit_hosts.py`.
