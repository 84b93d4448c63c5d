# CI's time

**The problem.** CI took 20 min 15 s on 32 idle cores, with three parts in turn. With the parts side by side it took 958 s, of which the tests of real clusters took 885 s on 8 runners.
A runner and its clusters use about 0.75 of a core, so most cores were idle. The aim is 10 minutes, with nothing dropped.

| Option | Verdict |
| --- | --- |
| Each part follows one that ends early | The first design. It left the clusters' 8 runners as the longest part |
| Fixed cores for the clusters, and others for the simulator | Not built. Both need about half of the machine on average, but the clusters in bursts, so either would idle while the other queued. The sweep also sizes itself by its cores, and would have lost seeds |
| **All parts at once, 20 runners, and work with no clock in Linux's idle class** | Chosen. A cluster gets a core the moment that it wants one, and the simulator and valgrind take every other moment |
| Long cluster tests first | Not built. While the last ones wait, the simulator has the cores |

Clusters need no cores of their own under that. Through 300 s of a run on 16 cores, with other work on the other 16, [a script](experiments/run_queues.py) read each worker's and keeper's time in the kernel's run queue.
Of 21,435 spans of about a second, the median spent 3% there, the 99th percentile 27% and the worst 80%. In no span was the mean wait for a turn over 7 ms, and a cluster takes a process as failed after 3 s.

The cost: beside other work that fills the machine, the idle class gets almost nothing. At a load of 120 to 220 it ran 4% of its tests in 22 minutes. So its tests are limited by their CPU time.

## Where the CPU went

I had assumed that the clusters' tests only wait. The first run with more runners showed that they used 12,000 s of CPU, on a machine so busy that each second did less.
So the whole run is bound by CPU, and more runners gain nothing until that falls.

| Change | What it gains by itself |
| --- | --- |
| Unset `PYTHONDONTWRITEBYTECODE`, which the image sets | A worker's imports take 0.8 s of CPU, against 1.9, and a keeper's 0.5 against 1.1. A cluster starts a dozen processes, and the tests start hundreds of clusters |
| A folder's shared clusters end as its runner leaves it | `scope="package"` had meant the whole session, since the folders have no `__init__.py`. A runner kept up to ten idle clusters. Not measured by itself |
| Each runner has a session of its own | Linux shared the CPU among sessions, and each host has one. Beside other work, the 26 busy processes of the runners' one session got 2.9 cores, and the hosts' 27 got 8.2. It saves no CPU, but a runner is no longer the first to starve |
| Lint and types are a part of their own | They had delayed the clusters by 82 s on a busy machine |
| Coverage counts the sweep's own seeds | No CPU, but its 150 seeds are now shared among runners |

[Tests that failed by chance](tests-that-fail-by-chance.md) has the rest of this work.

On 27 cores shared with other work, those took the clusters' part from 1,170 s and 11,975 s of CPU to 1,050 s and 10,311 s, with 5% more tests.

## The tail

On 32 cores every part but the simulator's ended within 602 s. That one had 30 idle runners after 680 s, and two that were stopped after 17 minutes of CPU each.
I had guessed the tests of coverage. It was two planted bugs that new guards had hidden, so each went on through 2,000 seeds. [Tests that fail by chance](tests-that-fail-by-chance.md) has the cure.

## Where the rest goes

`/proc` was read once a second through the first 590 s of that run, which misses the shortest processes.

| Processes | Started | CPU seconds | Median |
| --- | --- | --- | --- |
| The simulator's runners | 32 | 4,250 | |
| Workers | 1,752 | 1,795 | 0.77 |
| Keepers | 1,352 | 1,498 | 0.62 |
| Other runners | 36 | 1,550 | |
| Nodes, `up`, brokers and stubs | 2,738 | 1,450 | 0.2 to 0.7 |
| Ray's workers | 131 | 588 | 1.3 |

A worker's imports alone took 0.73 s, so a cluster's cost is its start. Idle polling is small.

| Change | What it gains by itself |
| --- | --- |
| conda-forge's Python 3.11, which is compiled with a profile, in place of pyenv's | A worker's imports take 0.57 s against 0.73 (medians of seven). Ten seeds took 8.0 s against 9.6 in turn, but 10.3 against 11.1 when both shared one core. The ruler keeps the machine's Python, since its budget is per build |
| No garbage collection during a worker's or a keeper's imports | 0.50 s against 0.57 |
| A keeper loads aiohttp only for etcd, and a node or `up` loads `cryptography` only for certificates | They were 27% of a keeper's imports, and 15% of a node's |
| The release's digest without `pathlib` | 12 ms against 27, in each node and worker |
| No collection while pytest collects, and none of those objects afterwards | Not measured by itself. Each test of the simulator ends with a full collection |
| The simulator's heap holds tuples, and it drops finished tasks | 4 to 6%, measured with the shortcut that is dropped below. The rest of its profile is flat: no function has over 6% |
| One test for both properties of `core/test_proofs` | 23 s, in `scripts/check` too. Their cache worked only if both fell to one runner |
| 24 runners for the clusters on 32 cores, and verl's longest tests first | No CPU. The clusters' tests add up to 9,500 s, mostly of waiting, and one test of verl takes 300 s |

| Tried, and not kept | Why |
| --- | --- |
| Python 3.14 or 3.15 for the simulator | No faster on the same ten seeds, and they deal other runs |
| A node that forks its workers and keepers from one image | Not built. I estimate 1,200 s, but a restart in place would keep the old code, and tests and operators find processes by their command lines |
| An empty `SSL_CERT_FILE`, since aiohttp reads the CA bundle as it is imported | 0.03 s a process, and the tests that fetch a tokenizer need the bundle |
| Telling `waiting.now` the simulated loop, which saves a system call | About 1%. The health check switches loops to read each keeper's clock, and then read the wrong one. Sixteen equal seeds had not shown it |
| A sleep in place of the ruler's `sched_yield` | 59 s of CPU against 51 |

## The result so far

On 16 cores, beside a load of about 80 on the other 16, the whole run took 1,062 s. The parts reported 13,800 s of CPU, which leaves out processes that tests kill: 6,050 for the clusters and 5,500 for the simulator.
That was before the last row of the table of changes. No run on 32 cores has been timed since, so the 10 minutes are not shown.

**What stands in the way.** The sweep's 3,150 seeds are 160 million callbacks of the real protocol, at 13 microseconds each. Each of 600 clusters imports Python a dozen times.

## Back to turns

With all eleven parts at once, the load passed 150 and one run in nine passed. The aim of ten minutes was dropped for 30.
CI now has three turns: all that reads no clock, then the clusters alone with five runners to eight cores, and then the trainers, engines, agents and sandboxes on a quarter of the cores each. The idle class is gone, since nothing is left for it to yield to.

On ten cores the first turn took 510 s, and the clusters 1,460 s with six runners. With nine runners on eleven cores they took 1,114 s. Between them those two runs had one failure by chance, and it was [a real deadlock](bugs/a-killed-stub-leaves-its-other-processes-stuck.md).
The file `oom` that each run left in the checkout was podman's, which now runs in its own folder.
