# A kill of the survivor loses `recover --etcd`

**Found by** a model reading the code, and then shown on real members.

**How it showed.** The survivor was killed as it started. Its next start waited for a quorum for ever.

**Cause.** The marker was removed seconds before etcd forgot the other members.

**Fix.** etcd forgets them in a run of its own, with its client port hidden so that nobody can join. The marker goes after that run, and etcd then starts as usual.
Keeping the marker until the member votes would not do: the others may have joined by then, and forgetting them again would make two clusters.

**Cost.** Every recovery takes that extra run, of at least 2 s.

**Test.** `tests/host/test_etcd_member.py`, `test_a_survivor_that_is_killed_as_it_starts_still_recovers`.
