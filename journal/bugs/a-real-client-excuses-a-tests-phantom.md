# A real client excuses the phantom that a test plants

**Found by** running the tests of the drill's checks on fresh records, on a busy machine. One of seven failed.

**How it showed.** `test_a_cluster_that[delivers_a_call_whose_client_got_an_error_behind_a_proxy]` found no `phantom`.

**Cause.** It copies a real row, and says that there was a proxy. That row's link was unresolved, so any client that had really left its rollout excused the copy.

**Fix.** The three tests that plant such a row put it and its client in a rollout of their own. The one that expects no phantom now covers the ledger's listing too.

**Cost.** None.

**Test.** The same, which fails on the kept record without the change. With it, the proxy's tests pass on 13 records.
