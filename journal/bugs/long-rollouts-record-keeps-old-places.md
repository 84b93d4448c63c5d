# A long rollout's record kept its rows' old places

**Found by** the simulator, in 1 of about 4,000 seeds.

**How it showed.** A checkpoint could not be read, and compaction failed for ever with "The log no longer has position". The rows were out of reach on every copy.

**Cause.** A thread makes the record of a rollout of 2,000 calls or more, and its result counted if nothing had touched the rollout meanwhile.
Compaction moves rows without touching their rollout. So the record named the old places and the card the new ones, and the old ones were trimmed.

**Fix.** A rollout's version includes the place of its oldest row, which every move changes. Counting a move as a touch would have restarted the
rollout's idle time, so that steady compaction could keep it in memory.

**A sibling,** found by reading. To write a shelved rollout's record with its rows' new places, the thread moves them in a copy. That copy shared past lives,
since the rollout had none when the job was put off. A rewind before the thread's turn gave it one, whose rows then moved in the leader's memory alone. The log never said so, and
the other copies kept places that were about to be trimmed. Dropping a job's result does not undo its writes, so the copy now shares nothing that it changes.

**Tests.** `a_long_rollouts_rows_move_while_a_thread_makes_its_record` in `tests/sim/test_storage_scripts.py`, and `tests/core/test_labour.py`.
