# Timed runs

The targets for 40,000 and 100,000 rollouts need more load than one machine makes. And at 4,000 rollouts on one machine,
some calls waited 2 to 5 s with no fault, and we could not say whose fault that was.

## The slow calls were mostly the stub's

The stub now says in each reply how late it was, and each generator process records its own lag. These are single runs
of `rollbook drill scale today --restores 0 --checkpoints 2 --hold 20 --warm 24`, 16 x 4 on a 32-core machine that other
work kept busy. Rollbook itself got faster between them, so only the large changes mean anything.

| stub | machine busy | stub late, p99 | added besides, p99 and max | generator lag, max |
| --- | --- | --- | --- | --- |
| 5 processes | 83% | 592 ms | 0.90 s, 1.35 s | 107 ms |
| 12, accepting all waiting connections | 99% | 3,117 ms | 3.88 s, 5.29 s | 78 ms |
| 12, each in its own session | 100% | 25 ms | 0.57 s, 1.18 s | 52 ms |

- **Linux shares a busy machine between sessions** (`sched_autogroup_enabled`). Each host and each generator process had
  its own. All of the stub's processes had one between them, which gave it less than the 2 to 3 cores that it needed.
  The first guess, too few processes, was wrong: with 12, none used a third of a core, and the waits were longer.
- **uvloop accepts one connection in each turn of the loop**: 201 turns for 200 waiting connections, where asyncio takes 4.
  The stub and the workers now accept all that wait. By itself that did not cure the waits.
- The stub's lateness is a lower bound, so "added besides" rose and fell with it. In the first two runs, 98% of the
  slowest calls' added time came before the stub had finished.

What is left in the third run is from a machine with no idle core. We did not take it apart further.

## A timetable

The drill's trainer gives its generators orders over pipes. Across machines, that would need a service on each that does
what it is told. Instead every machine works out the same timetable from the same options, and only the time and the
finished records cross the network. The price is fixed windows: the agents snapshot 4 s after a prepare is due and go on
3 s after the restore is due, and a run that misses either says so and fails. The trainer also cannot ask an agent about
a call in doubt, so these runs have no faults.

The checks compare a reply's arrival with the trainer's requests, and machines' clocks may differ by tens of
milliseconds. Widening every margin by that would hide a reply that leaks at the edge of a pause. So each machine asks
the trainer for the time 20 times a second, and moves its record by the quickest exchange of each 5 s. The error is at
most half a round trip, and every pair of events that a check orders is at least two hops apart.

## Reading back

| what | before | now |
| --- | --- | --- |
| the ledger | With every reply: about 1,000 rows/s on separate machines | Without: 29,000 to 50,000 rows/s here. Replies for a sample of rollouts |
| checkpoints | Each twice, during the run, stored whole | Once the agents stop, 12 at a time. A line is parsed once, and a listing is stored as changes |

Twenty checkpoints of a run of 76,000 calls list 715,000 rows. On a busy machine, listing them cost the keepers 28 µs a
row and the reader 5 µs, and the checks took 14 s of CPU. We thought of checking each machine's rollouts apart, but the
count of carried calls can only be judged over all of them. So the five checkers run side by side on the whole record.

## Fair to the peers

`benchmarks/cost.py` gives every gateway the same conversations and stub. NeMo Gym refuses the field that steers the
stub, so for the other gateways the stub is set by options to the same reply length. One short, noisy sweep on the code
before any tuning, in ms of CPU a call at 128 KB and 4 KB:

| callers | Agent Lightning | NeMo Gym | | callers a worker | rollbook |
| --- | --- | --- | --- | --- | --- |
| 1 (not saturated) | 15.4, 5.3 | 22.9, 10.9 | | 16 | 10.1, 5.3 |
| **4** | 13.1, 4.9 | 30.2, 15.0 | | **64** | 9.5, 4.1 |
| 16 | 18.6, 5.9 | 47.0, 17.2 | | 256 | 9.8, 4.7 |

The bold rows are the defaults: the cheapest at which each was saturated. Agent Lightning checks no key, and keeps its
records in memory. Rollbook's hosts are on loopback, where they do not encrypt, and none of the others has a peer to talk to.
