# Testing release 0.4.0 and its fixes from outside

Seven testers, all models, used the real programs. None had seen our notes. Three had untried parts, and began from 0.4.0 with a first set of patches. Four each read a group of fixes and tried to break it.

| Part | Finds | Brought by our fixes | Still open |
| --- | --- | --- | --- |
| The core, with a record of 61,252 tries and 81 faults | 6 | | 0 |
| The trainers' adapters and `Qemu` | 11 | | A part of one: SIGTERM to all of verl's processes |
| The operator's tools | 9 | | 0 |
| The fixes to unread rows, links and late requests | 6 | 5 | 0 |
| The fixes to archives and transcripts | 11 | 2 | A part of one: a block-level clone |
| The fixes to overloads and small clusters | 3 | 2 | 0 |
| The fixes to `Runner` and the drivers | 8 | 6 | 0 |

More than half of what the second four found was new, so a fix of this size that nobody else has tried should be taken to have a bug.

The adapters' fixes were only read.

## Checks that the testers found looser

Each has been made strict again or replaced, [on real clusters](checks-on-real-clusters.md#loosened-checks) and [in the simulator](reviewing-the-checks.md#the-simulators-loosened-checks).

`test_a_pause_commits_through_a_starved_keepers_hand_over` got a fixed time of generation, and a tester judged it as strict.

## A second round

Seven more testers. Three began from `a319268f` with untried parts, and four read the fixes that followed.

| Part | Finds | Brought by our fixes | Still open |
| --- | --- | --- | --- |
| Long overloads, racks and unfit hosts, with a record of 31,691 tries and 39 faults | 5 | A part of one | 0 |
| Memory images, Node's SDKs, `dns_name`, and images in token-in mode | 9 | 1 | A fork's `previous_response_id` |
| Archives, pins, an etcd of one's own, and full disks | 16 | About 8 | Parts of two: a store that takes no empty file, and a ledger that followed a given-up store |
| The fixes to proxies, restarts and a call's deadline | 5 | 4 | 0 |
| The fixes to sandboxes and old data | 5 | 5 | 0, but the fix to `/dev/stderr` was undone |
| The fixes to pins, images and etcd | 2 | 1 | A load's pins |
| The fixes to unfit hosts and racks | 4 | 2 | Two blips delay a cut-off host's standing aside |

Again, three quarters of what the last four found was new. CI found two more that our fixes had brought.
No record showed a wrong row or a lost reply beyond the known issues. The finds came from reading the code.

**No tester has tried** the fixes to those last four testers' own finds, or the last changes to who is examined and quarantined, which were measured only in the simulator.

## Failures that were not traced

Each happened once, on cores that other work shared.

- A retry among equal requests in `cluster/test_overtaking.py`, which then passed 240 times.
- One of 3,470 rows' times, in the `lives` case of `independent/test_from_outside.py`.
- `engines/test_streams.py` counted two saves of a stream, and wants more.
- The ruler read 5.8% over its budget, and 1.1 to 1.6% in every other run.
