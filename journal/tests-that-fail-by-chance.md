# Tests that fail by chance

**The problem.** Several runs of CI failed, each time in another test, and mostly with no bug. A failure that may be chance gets rerun and not read.

## Coverage and planted bugs in the simulator

Any change of timing deals every seed afresh. So I counted how many seeds reach each event that a test demands.

| Test | Its rarest events | Seeds that it ran | Deals that miss one, by that rate |
| --- | --- | --- | --- |
| Ordinary seeds | 17, 19 and 20 in 600 | 150 | About 1 in 25 |
| Stories that go back | 9 and 9 in 360 | 120 | About 1 in 10 |
| Ranks | 11 and 12 in 160 | 40 | About 1 in 10 |
| Planted bugs | 3 in 196 | Up to 600 | Hardly any, but the search could pass its limit of 300 s |

| Option | Verdict |
| --- | --- |
| A script for each rare event | Not built. The test is there to show that *random* stories reach the event, which a script cannot |
| A plugin that adds up the runners' counts at the end | Not built. Its failure would be no test's, and it could not run alone |
| **Batches of seeds, kept in files that the runners share** | Chosen. A test of coverage reads what other tests ran, and runs more only while an event is lacking |

An event must now be in 20 of the sweep's 3,150 seeds, which is the old rate. The smaller sweeps accept a rate about 2.5 times lower than before.

Counted again from one run of CI, the rarest ordinary event was in 77 seeds, where 20 are needed. The rarest in stories that go back, `rewind.no_snapshot`, was in 3 of 180, and up to 900 may run to find 3.

### Plants that no seed catches

Two plants made CI search for over 17 minutes. A new guard had hidden each: a second refusal of old keys, and a rule that a refused commit stays refused.
So I ran all 149 from fresh seeds, and divided the CPU by the catches.

| Plant | Seeds that caught it | Now |
| --- | --- | --- |
| `old_keys_served` | 0 of 98 | A script: 10 of 10 |
| `uncut_rollouts_committed` | 0 of 22 | Planted before the guard, with a script: 10 of 10 |
| `trusted_empty_disks` | 2 of 249 | A script: 1 of 10, at 0.1 s each. The workers must die too, or they recall the log's end |
| `conflicting_tail_kept` | 3 of 200 | A script, and the leader's own guard goes with it: 4 of 10 |
| `snapshot_omits_open_calls` | 2 of 84 | A script: 10 of 10 |
| `no_sweep`, `offloaded_while_open`, `retry_evicts_nothing`, `written_means_delivered` | 4 to 11 in 100 | Shapes that lean toward them: 3 to 6 of 10 |

The other 140 take about 300 s between them when every noted seed is stale, and none over about 25 s. A script for each would save only that, and would no longer show that random stories reach the bug.
The search ends after 500 seeds, so a hidden plant fails in minutes.

### Scripts that pass by luck

A script's seeds are fixed, so it never fails on a rerun. But it may fail for whoever next changes the protocol. `ROLLBOOK_TEST_DEAL` shifts the draws as such a change would. One new deal of 669 scripted tests failed three:

| Test | Deals that fail it | Cause |
| --- | --- | --- |
| Damage that no peer can mend is reported | That one. Now 0 of 20 | The script's. It damaged a frame that was about to be trimmed, and the trim could come before the scrub. It now waits for the log to rest |
| A host that answers in 80 ms keeps its calls | 1 of 8 | It was quarantined, though the bar is 100 ms |
| A new copy yields to a late learner | 1 of 8 | It took 9.92 s, and must take 10. Not changed: how much there is to copy is itself drawn |

A second deal failed nine, which were not traced for want of time: four in `test_readiness`, and one each in `test_held_replies`, `test_batches`, `test_blocked_moves`, `test_bad_hosts` and `test_levelling`. The last was an assertion of mine, now gone: a slow keeper may inherit leads, and give away only those. **In `test_blocked_moves` it was the oracle:** as a move ended, one of three voters lacked a reply that was 9 s old. That host had been drained, cut off from the control store and added again. It was promoted, and then removed its copy, as its old placement told it to. It does so only once two other voters have all of that copy, so nothing was lost, but the shard had one copy fewer than it seemed to. `ROLLBOOK_TEST_DEAL=2` shows it at `36a3bf8c`.

## The drill

`test_agents` needs a reply that was read, and whose reset overtook its acknowledgement, with no later request before the checkpoint. Runs had 3 to 6 such calls, and fewer under load, so it tried four times.
Now agents freeze after a reset until the cluster has eight. My first version waited for them among the calls in doubt, and timed out: they are `abandoned`.
Only one reset in five overtakes (24 of 117), so an agent whose reset did not is thawed again.

I counted the other cases that the live drills must provoke, on two cores. None needs a scripted agent of its own.

| Test | Runs | Its rarest cases, of which it needs one |
| --- | --- | --- |
| `test_agents` | 4 | Failed snapshots, always 5, and the frozen agents' calls, 8 to 11. Every other came at least 72 times |
| `test_faulty_proxy` | 4 | Broken links, 4 to 9. The proxy answers every tenth call, so about 4 of the 40 last calls are its own. Every other came at least 25 times, or is a share |
| `test_runs` | 10 | 15, besides the 6 stale clients that each run sends |

I was wrong about `test_faulty_proxy`. If each of 40 last calls is the proxy's own with a chance of a tenth, none is in 1 run of 70. So it has two [scripted agents](../tests/drill/scripted.py) beside the random ones, and their calls alone must show each violation.

Earlier, runs at loads of 30 to 260 gave one bug of the ledger, [a quoted turn that was no row](bugs/a-quoted-redone-turn-is-no-row.md), and three of the tests: [records that rest on chance](bugs/doctored-records-rest-on-chance.md),
[a race with compaction](bugs/drill-compares-a-dropped-segment.md) and [a mock's pace](bugs/streaming-mock-outruns-its-reader.md).

**On starved cores.** Three cells of the fault matrix ran at once on two cores, of which other work took a third. Five of twelve failed. Three ran out of their 300 s. `add-host` found leads uneven, and `slow-host` needed 62 s for its quarantine. The likely causes are that a late keeper gives leads away, and that a slow host is judged beside the others. No limit was changed.
The other work was in Linux's idle class, which yields only within its own session where `sched_autogroup_enabled` is 1.

## Replies that take a set time

The tests of saved tokens count the saves in a reply of a set length. With eight busy processes on four cores, one of them failed 2 times in 24, and once in CI.

| Option | Verdict |
| --- | --- |
| The simulator's loop | It has no sockets, and these tests are about real HTTP |
| A stub that holds its reply until it has had enough saves | It would pass however rarely the worker saved |
| **A clock that stands still while any loop has work** | Chosen. No limit or duration changed. That test takes 2 s, against 6, and passed 15 times in 15 under the same load |

It does not suit `test_streams`, which saves every 0.1 ms of working time, nor tests of the kernel's own timers.

## Fixed sleeps

A scan finds about 50 sleeps in tests with a real clock. Most give something time *not* to happen, or are a fault's length, so a slow machine cannot fail them.
Six tests slept for an event, or raced a timer. They now wait until etcd's threads have stopped, until arrays are freed, or use the clock above.
Two tests in `host/test_etcd_member` slept 0.5 s for etcd's own commit, and now wait until its database's file has the key.

## Traced one by one

| Test | Cause |
| --- | --- |
| `keep_alives_are_passed_on` | By reading: two threads of the relay could each make an object for one worker, since `os.urandom` lets go of the interpreter's lock. A failure was then noted on the wrong one. Fixed in the relay |
| Real agents at safe points | By reading: an early agent could finish before the last had started. Two of six made no call in the roll. They now wait for it |
| A quarantine through a restart | I took a refused connection for a race of the test's, and added a wait. The log showed a worker that had crashed. That bug is fixed, and the wait is gone |
| `hosts_run_from_copies`, `damage_that_a_transfer_meets` | Not reproduced, in 8 and 22 runs under load |
| A memory image's last reply was `in_doubt` | By reading: the test killed the sandbox as its agent exited, before the relay had given the last receipt. It now waits for the send to end |
| podman's `rmi`: "image is in use" | By reading podman's source: it rewrites all of an image's tags to add one, so two children of a fork could lose one. A bug of the driver, which now changes tags in turn |
| Seed 7324555 at `55e4f30f` | The simulator's. A late agent ran in a second cluster's timeline 1, which the oracle took for the first cluster's |
| `a_call_ends_the_wait_at_once` | With 10 ms a hop it failed for 13 of 23 seeds, before any change too, and its own three had been lucky. It now has at most 2 ms a hop, and passes 90 of 90 |
| A rewind got 503 `sending` in a calm seed | The oracle excused that only while a socket was open, but a commit waits up to 10 s more for a receipt. It now allows that long, for a send that lacks its receipt |
| An outside forgery, `serve_a_child_whose_fork_is_undone`, went unnoticed | The check's. That fork had begun 35 ms before the checkpoint opened, so it was not judged. The checkpoint's own list now says whether such a fork came after it |
| A Slurm job never ended | The example's. The notice killed the `sleep` of the step that passes it on, whose shell began another before its own signal came. That one was still running eight minutes later, with the step's output open. The shell now kills it |
| SGLang's mask was not the six likeliest tokens | The test's, by reading. The third had a logprob of -17, and SGLang drops what follows once its float32 sum passes a `top_p` of 1. The same arithmetic cut 92 of 300 such rows, by at most 1.2e-7. Its mask may now lack tokens that together have under a millionth |
| A replay that waits for slow disks | A sync's delay is drawn at random, and could be short. It is now its mean |

## The outside probes

CI runs three of them, and the rest had fallen behind the product in three ways: workers that die twice are quarantined, a change must name its timeline after a restore, and a quote of a discarded equal reply is ambiguous.
`--probes` now runs all, in 945 s on three busy cores and 635 s of CPU. One still failed there: in "a ledger that is too slow", some clients that stayed got no reply.
I guessed that they had used up their 20 tries. They had waited the probe's 90 s, which began before the probe let the model answer, and a reply may wait 75 s to be stored. The 90 s now begin once the model may answer.

## Left open

The simulator's three, and its scripts that passed by luck, have [since been traced](reviewing-the-checks.md#scripts-that-passed-by-luck).

| What | What is known |
| --- | --- |
| `test_where_it_stays_behind_its_signals_and_its_death_are_the_agents` hangs | The parent and the agent were both stopped, and the relay had a SIGCONT pending that the parent had never passed on. By reading: the group's SIGCONT discards the relay's pending SIGTSTP, so the relay takes that for the parent's alone, and stops the agent again. The parent follows it. **Since fixed:** the relay passes no stop on once the parent has said that the agent stopped. On busy cores it hung in 1 of 240 runs before, and in none of 240 after, so the proof is `agent/test_outlasting.py` |

Two more failed once each, in a later run.

| What | What is known |
| --- | --- |
| `test_a_run_that_begins_with_a_restore_keeps_its_first_steps_rollouts` finds debug lines in its log | `drill/rounds.py` leaves the timing logger at `DEBUG`, so the test fails after a drill in the same process |
| `test_the_archive_keeps_what_folders_name_and_the_cluster_what_was_released` finds six checkpoints, not four | Thinning removed no more in the minute after the last save. Not traced |
