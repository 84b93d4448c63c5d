# The oracle blames a late failure, a client that left and a slow audit

**Found by** the simulator. In each the system was right.

| Seed | Check | **How it showed**, and its **cause** | **Fix** |
| --- | --- | --- | --- |
| 9103776 at `6b9f8b76` | `effort` | The model failed a call whose worker had lost the ledger, so its client got `ledger_unavailable`. A retry replaced it before the failure was stored. The oracle wanted the client's error in the row | It notes that the model failed, and then demands that very failure and server |
| 8111202 at `af8ce86d` | `adoption` | One retry replaced two equal tries, and another adopted one's tokens. The oracle allowed that only if the client was told `call_replaced`, and this one had just reset | A client that left first counts too |
| 8119474 at `af8ce86d` | `progress` | Reading everything back had only the 20 s that a slow recovery left | The recovery's clock stops while checkpoints, samples and endings are read. A fresh deadline for the whole audit, which was tried first, also gave open calls and lagging copies twice the time |

**Test.** `tests/sim/test_oracle.py`, `test_a_replaced_call_may_keep_a_failure_that_its_client_never_heard`. The other two seeds fail at their commit, and pass there with these changes. The last was run only with the first try.
