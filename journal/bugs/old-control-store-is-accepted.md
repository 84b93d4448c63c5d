# An old control store is written to, and then accepted

**Found by** a model testing storage from outside.

**How it showed** The store was put back from a backup. Keepers refused for a few seconds, and then the cluster was healthy. The next checkpoint had a
lost one's seal, and none of the new replies.

**Cause** Keepers compared only serials and terms. One with no copies passed, and enrolled workers until the serial had passed the logs'.

**Fix** After a start, a keeper enrols and evicts nobody until one shard's copies answer as a takeover would need. A worker lists and deletes
checkpoints only once it is enrolled. Each process that goes on from a version that it did not see written puts a random stamp in the record, and logs
keep the stamp with the serial, so that a refusal lasts.

**Cost** After a restart of all hosts, no worker joins until some shard has all of its copies, without which no call could be served either. The run's
record keeps up to 64 stamps.

**Failed attempts** Two sound copies were first enough to vouch, but both may be old. A stamp for each version was forgotten after about twenty
checkpoints.

**Test** `tests/sim/test_keepers.py`, `test_a_keeper_with_an_empty_disk_writes_nothing_to_an_old_control_store` and
`test_an_old_control_store_is_refused_even_once_its_serial_has_caught_up`.
