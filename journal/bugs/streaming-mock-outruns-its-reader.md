# A test of saved streams sees too few saves on a busy machine

**Found by** one run of CI at three times the machine's load.

**How it showed.** `assert lost > 2` failed in `tests/engines/test_streams.py`. The test had provoked two saves.

**Cause.** The mock sent a token every 15 ms, and a save takes many turns of the loop that they share. On a starved loop, several tokens passed in each save. With the 15 ms taken away, 11 of the file's tests fail.

**Fix.** The mock also waits 100 turns of the loop for each token. With the 15 ms taken away, one test then fails, which needs real time to pass. No assertion changed.

**Test.** `tests/engines/test_streams.py`.
