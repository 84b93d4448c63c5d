# Late reports and appends never counted

**Found by** an outside tester, a model, by reading.

**How it showed.** In the simulator, a worker that always took 1.5 s to report had every checkpoint refused. A leader whose followers took 2.5 s confirmed nothing from their answers.

**Cause.** `Fanout` gave each try 1 s, and `Feed` 2 s. Both then forgot the request, so an answer that was always a little late was never heard.

**Fix.** An answer to any earlier try counts. A follower's late answer also lengthens the wait for its next.

**Test.** `sim/test_strain.py`: `test_a_checkpoint_counts_a_report_that_is_always_late` and `test_a_leader_counts_its_followers_late_answers`.
