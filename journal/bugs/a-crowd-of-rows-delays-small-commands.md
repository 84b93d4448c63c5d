# A crowd of large rows makes a small command time out and go again

**Found by** the simulator's script for 180 workers, once it ran more than one seed.

**How it showed.** With keepers that store 5 MB a second, a trainer's command took 3.2 and 3.5 s in 2 of 24 seeds. No call failed.

**Cause.** Each shard's window is what it stored in the last 0.6 s, plus a floor of 512 KiB. A keeper has several shards, so their floors add up, and
the wait behind those rows reached the 2 s at which a worker sends its command again.

**Fix.** The floor is 128 KiB. The longest wait in 36 seeds is then 1.6 s. With 256 KiB it was 2.0 s in 24.

**Cost.** A crowd that comes to an idle shard needs up to two more round trips to open the window. The script's crowd took 11.8 s either way. This was
measured only in the simulator.

**Test.** `tests/sim/test_overload.py`, `test_leaders_call_in_the_rows_of_many_workers`, whose seed 10 fails without it.
