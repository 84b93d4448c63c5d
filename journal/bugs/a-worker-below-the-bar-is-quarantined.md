# A worker that answered in 80 ms was quarantined

**Found by** a script of the simulator, under another `ROLLBOOK_TEST_DEAL`.

**How it showed.** The bar is 100 ms. A host that answered in 76 ms on average was quarantined within a minute in 1 run of 32, which cut its open calls.

**Cause.** Six examinations had only to average over the bar. One examination's mean varies by 24 ms, three keepers examine such a worker, and they do so for as long as it is slow. So one of them drew a high sample in the end.

**Fix.** The delays' sum must clear the bar by another 100 ms, and up to eight examinations may go into it. None of 32 runs then had a quarantine. A host that answers in 134 ms is out after 12 to 16 s, as before. One just over the bar may stay longer.

**Test.** `sim/test_bad_hosts.py`, `test_a_few_unlucky_examinations_quarantine_nobody_and_a_lasting_delay_does`.
