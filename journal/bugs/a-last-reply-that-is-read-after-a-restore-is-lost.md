# A last reply that is read after a restore is not trained on

**Found by** an outside tester, a model.

**How it showed.** A CRIU image was saved with its reply unread in its socket. After the resume it read that and exited. The task had its reward and no sample.

**Cause.** The checkpoint has such a call as unconfirmed. A moved client's receipts could only ride on its next call, and there was none.

**Fix.** A moved client also gives them alone: when it finds that a receipt's caller is gone, and as it exits. The ledger takes them as it does on a call, only from the present life's agent, and only until the ending. Believing `"latest:ID"` instead would be a guess, since `exec` notes that before the agent reads.

**Tests.** `agent/test_moved_receipts.py`.
