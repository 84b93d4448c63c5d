# `recover` chose an empty disk while the good host was still starting

**Found by** a model testing the operator's tools.

**How it showed.** Two of three disks were lost, and all three nodes were started. The empty hosts were ready first, so `recover --accept-loss` carried on from one of them, and the good copy was then emptied to match.

**Cause.** A keeper that was still reading its log counted as a host that was down.

**Fix.** `recover` chooses nothing while a member's keeper is starting, and no empty copy while any voter is silent. A copy that must give up confirmed entries to follow a leader moves those segments to `ledger/set-aside-*`.

**Cost.** With no copy left at all, every voter's host must be started before `recover` goes on. Segments that are set aside take room until the operator deletes them.

**Test.** `tests/sim/test_storage_scripts.py`, `recovery_waits_for_a_host_that_may_have_a_better_copy`. `tests/storage/test_segments.py`, `test_confirmed_entries_that_a_leader_lacks_are_set_aside`.
