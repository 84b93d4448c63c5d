# A save reuses an earlier format's index

**Found by** a model testing upgrades from outside.

**How it showed.** After an upgrade, a new checkpoint trained on four replies in its cluster, and on one once loaded.

**Cause.** An unchanged block kept its index, which lacked what the new format says of it.

**Fix.** A manifest names its format, and indexes of another are made again. Packs stay.

**Test.** `tests/sim/test_save_traffic.py`, of an earlier format.
