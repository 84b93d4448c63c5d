# What a save reads

## The problem

With 100,000 rollouts on 32 hosts, and one S3 gateway of about 440 MB/s, the first save wrote 26.6 GB in 60 s. The next three added 5.2, 4.3 and 4.7 GB, and took 133, 182 and 127 s.

[A save read back every row that it shared](bugs/save-builds-on-a-rotted-file.md), with the `archive` setting or without, every time. The three checkpoints that they built on
come to about 95 GB. The gateway sent 140 GB, of which 41 were the writes that it passed on. The restore, the lost hosts and `readback.py`, which serves deletions, were wrong guesses.

## Options

Only reading a byte shows that it has rotted in silence. So no save can both cost what is new and find all such rot at once.

| Option | Against |
| --- | --- |
| Read everything | Saves fall behind as the run grows |
| Compare sizes only | Rot is built on for ever |
| Workers remember what they read | Any worker may save, and a restart forgets |
| Read a random sample | No bound on when a part is read |
| Read 1 GiB in turn, and whatever is suspect (chosen) | Silent rot in a checkpoint of N GiB can last for about N saves |

The middle three were only argued. The manifest says where the turn ended. A checkpoint of up to 1 GiB is still read whole by each save.

- A part is read out of turn if a file of it is missing, has another size, is newer than the manifest, or has a mark in `damaged/`, which `verify`, a prune, a load and a deletion leave.
- A save that finds any damage reads everything.
- So do a `save` request and `wait_saved`. At first they trusted files too, [which was wrong](bugs/wait-saved-confirms-rotten-files.md).
- A prune and a deletion still read all that they rely on, so nothing is given up on trust.

## Bytes read

Three hosts and a directory, 1,500 rollouts of 10 to 12 turns, and a turn of 8 MB in place of 1 GiB. A turn ends with a whole part. Figures are MB.

| Save | Checkpoint | New | Packs read before | After | Indexes read before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing changed | 65.9 | 0 | 62.9 | 11.3 | 3.0 | 0.5 |
| One more turn | 72.5 | 9.6 | 62.9 | 9.0 | 3.0 | 3.0 |
| A restore, and one more | 79.1 | 9.9 | 69.2 | 11.4 | 3.3 | 3.3 |

## What is left

A new cluster's first save has no manifest of its own to build on, and reads all that it reuses. Each save lists the data files a few times.
`tests/sim/test_save_traffic.py` has a story for each way of finding damage.
