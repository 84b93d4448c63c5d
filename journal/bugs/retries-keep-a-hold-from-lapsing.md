# Retries keep a lost trainer's hold from lapsing

**Found by** a model testing the core from outside.

**How it showed.** A client with a timeout of 20 s had no reply after three tries, in a hold that nobody would release.

**Cause.** Each try counted the hold's 28 s from when its own reply was ready.

**Fix.** The shard's leader tells a waiting reply how long the hold has kept replies, with no break of over 10 s.

**Cost.** A new field in one answer. A new leader starts that count again, and each try's own 28 s still hold.

**Test.** `tests/sim/test_held_replies.py`, `a_client_times_out_and_retries_in_a_lost_trainers_hold`.
