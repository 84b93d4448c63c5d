# CI's time

**The problem.** CI took 20 min 15 s on 32 idle cores, with three parts in turn. With the parts side by side it took 958 s, of which the tests of real clusters took 885 s on 8 runners.
A runner and its clusters use about 0.75 of a core, so most cores were idle. The aim is 10 minutes, with nothing dropped.

| Option | Verdict |
| --- | --- |
| Each part follows one that ends early | The first design. It left the clusters' 8 runners as the longest part |
| Fixed cores for the clusters, and others for the simulator | Not built. Both need about half of the machine on average, but the clusters in bursts, so either would idle while the other queued. The sweep also sizes itself by its cores, and would have lost seeds |
| **All parts at once, 20 runners, and work with no clock in Linux's idle class** | Chosen. A cluster gets a core the moment that it wants one, and the simulator and valgrind take every other moment |
| Long cluster tests first | Not built. While the last ones wait, the simulator has the cores |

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

## The result so far

No run on an idle machine has been timed, so the 10 minutes are not shown. On 27 cores shared with other work, at loads of 110 to 220, the clusters' part took 1,170 s and 11,975 s of CPU before these changes.
After them it took 1,050 s and 10,311 s, with 5% more tests. The other parts but the simulator's used about 3,300 s. That much CPU is over 400 s of 32 cores before the simulator has any, so CPU is what to cut next.
The archives' tests are the largest share: each starts up to three clusters and many commands.
