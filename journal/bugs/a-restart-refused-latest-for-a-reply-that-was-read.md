# A lone host's restart refused `"latest"` for a reply that was read

**Found by** an outside tester, a model.

**How it showed.** With 100 busy agents, some `finish` calls got `latest_unknown` during a restart in place, so their last replies were masked.

**Cause.** The worker [leaves its port](a-lone-hosts-restart-refuses-calls-as-it-leaves.md) while it still sends replies. Their receipts lay there for its successor, and `finish` waited only 1 s.

**Fix.** In a restart it waits 6 s. A worker that leaves meanwhile answers 503, and the trainer's client asks the successor.

**Test.** `limits/test_restart.py`, `test_in_a_restart_latest_waits_for_a_receipt_that_lies_in_a_port`.
