# A late retry passes for that of a sample that was turned away (open)

**Found by** a model, while fixing [late tries with no key](late-try-with-no-key.md).

**How it showed.** On one shard's rules, a client was answered at count 2, and eight equal samples followed. A ninth was turned away at count 0. The first client's
try with count 1 then came, and got a call, which becomes a row if its socket is open.

**Cause.** Past eight calls, the retry of a try that was turned away is let through. The late try and that retry are the same bytes.

**What failed.** Turning both away for ever puts every later sample on its last try. With 20,000 samples, 100 in a row, and faults in 1% of tries, that gave 7 unseen rows
for 6, and 2 clients with no reply for none. At 10% it gave 484 unseen rows for 379, and 750 clients with no reply for 252.

**Test.** `tests/core/test_repeats.py`, `test_a_late_retry_makes_no_call_while_a_sample_that_was_turned_away_has_yet_to_come_back`, which is expected to fail.
