# A flipped bit in a note beside etcd keeps a host out

**Found by** a model testing the operator's tools from outside.

**How it showed.** A bit in `etcd/workers`, or a failed read of `etcd-seats.json`, stopped the node. One in `etcd/member/seen.json` kept its member out for good, and the log's
first advice was to give up the two sound members.

**Cause.** These files have no checksum.

**Fix.** A note that cannot be read counts as absent. A wrong number of workers is passed over if the other members are where the file says. The log first says that the note may be damaged.

**Cost.** A change of `workers` takes about 4 s longer to be refused.

**Later.** A version that had flipped upwards in `seen.json` still read just as a write does that the others have lost. The note now has a CRC-32, and counts as absent if that fails.
An earlier release's note is believed, and gets one as soon as its host has read the run's record.

**Test.** `tests/host/test_etcd_member.py`: `test_a_damaged_note_stops_no_node_whose_peers_are_there`, and `test_a_flipped_bit_in_what_a_host_has_seen_keeps_no_member_out`, which flips each bit in turn.
