# Replies waited in turn for a stalled shard

**Found by** [the drill at 100,000](../hundred-thousand.md#a-fifth-run), where 282 calls waited over 30 s. Five were listed.

**Cause.** There were two, and only the second is the system's.

- Those five had reached the model after 25 to 27 s of a pause, by their rows, and were refused 12 s after it. The drill judges the two waits apart by the stub's time, but a call that fails has none, so it added them.
- A row has 12 s to be stored, from when it leaves its worker's line. With no majority, a few rows at a time spent those in turn. In the simulator the last waited 64 s after the model, and on real processes over 30. We do not know how many of the other 277 were such.

Meanwhile each waiting command asked again 20 times a second, of the one keeper that had to fill a new copy.

**Fix.** When a command gets no answer and no row is being stored, the rows that have been in line as long give up too. After 2 s, tries slow down to two a second, and a new leader still wakes them at once.
The drill splits a failed call's wait by its own row, and lists each such call. That takes the worker's word, which it checks for every reply that was read.

**Not chosen.** One limit of 30 s for both waits. After the longest pause, a takeover of one second would then fail calls that have been generated.

**Test.** `sim/test_stalled_shard.py` and `cluster/test_stalled_shard.py`.
