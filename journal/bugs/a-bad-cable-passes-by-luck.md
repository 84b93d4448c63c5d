# A bad cable passed for sound by luck

**Found by** the simulator's scripts, under other values of `ROLLBOOK_TEST_DEAL`.

**How it showed.** With 35% of large packets lost, the manual promises that the host stands aside in 10 to 25 s. That took longer in 7 runs of 120, and up to 36 s. And in one run a keeper that stood aside came back, and took a lead, while its cable was still bad.

**Cause.** Three rules trusted a small sample. Knocks became frequent only after two losses. The wait for confirmation began again whenever a sliding count dipped below 7 of 32. And 32 rounds with either witness, of which fewer than 2 lost a packet, cleared the process. It had a new such sample several times a second.

**Fix.** One loss makes knocks frequent. The wait goes on while the count is 5 or more. A process is cleared by its latest 64 rounds, with whichever witnesses. In 200 runs it then took 8 to 23 s. A stray lost packet now costs about four times the knocks for 8 s.

**Tests.** `core/test_losses.py`, and the scripts of `sim/test_unfit_hosts.py`, which are unchanged.
