# One slow or full disk stopped calls, though two good copies remained

**Found by** a model testing storage from outside.

**How it showed.** With a leader's disk at 1.5 MB/s under 5 MB/s of calls, a third of them failed and the lead never moved. A slow follower made the sound hosts fill up and refuse calls.
One full host of three refused every new call.

**Cause.** A leader gave way, and a voter was dropped, only for silence. The slowest copy held back every trim.

**Fix.** A copy is ailing if it is 5 s and 4 MiB behind what is confirmed, or if its host is `full` while the other two are not even `low`. An ailing leader asks in its heartbeats
to be replaced. An ailing voter becomes the learner. A learner holds back no trim once the voters are short of room, and a full one is neither fed nor promoted.

**Cost.** The shard has two copies meanwhile, so one more failure stalls it until the third has caught up. If the other disks are filling too, a full host still refuses calls, and all three copies stay.

**Test.** `tests/sim/test_space_scripts.py`: `a_leader_with_a_slow_disk_hands_over`, `a_follower_with_a_slow_disk_does_not_fill_the_others` and
`a_full_disk_stands_aside_until_it_has_room`. `tests/cluster/test_full_disks.py`, `test_one_full_disk_stands_aside_and_calls_go_on`.
