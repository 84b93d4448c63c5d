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

**No tester has tried** the fixes to those four testers' own finds, or those to [unfit hosts](unfit-hosts.md). The adapters' fixes were only read.

## Checks that the testers found looser

Each has been made strict again or replaced, [on real clusters](checks-on-real-clusters.md#loosened-checks) and [in the simulator](reviewing-the-checks.md#the-simulators-loosened-checks).

`test_a_pause_commits_through_a_starved_keepers_hand_over` got a fixed time of generation, and a tester judged it as strict.

## Open, with no test of their own

- A relay outside a container is killed within 0.2 s of an unread reply, and `"latest"` is believed. An `exec` agent that is given workers' URLs can go past its relay.
- A bad cable among two hosts, one bad link, or a loss of under a tenth of the packets is not blamed. Pauses have no named phases.
- After an overload of eight times the agents, calls stayed slow for 17 s, where the aim is 10.
- A retry among equal requests in `cluster/test_overtaking.py` failed once on shared cores, and then passed 240 times.
