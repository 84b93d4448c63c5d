# Restarts that nobody notices

## The problem

A rolling restart of three hosts of eight, under load, gave 4,577 503s. A rolling upgrade killed all 18 agents that had a stock SDK and one URL.
Such an SDK has two retries, and spends them within 2 s. A host refused new calls for its whole drain, and then refused connections for some seconds more.

## The choice

| Phase | Chosen | Not chosen, and why |
| --- | --- | --- |
| The drain | A redirect, as from a quarantined worker | Passing the call on: the acknowledgement that proves delivery would be the relay's |
| The same, for a client that follows no redirect | It is served, since the worker is still in the roster. If the drain cuts its call, the retry waits for the successor | Holding it until the drain ends: that is up to 30 s for every call |
| Between two workers | The node listens on the port as soon as the old one has ended, and hands the socket to the next. Connections wait in its queue | Holding the socket all along, which we first did. A frozen host's workers are killed by a timer so that their ports close, and the frozen node kept those open |
| Between two nodes | The node runs its own command again, and keeps the sockets | A new node that takes the sockets from the old one, as HAProxy's does: a service manager would take the old one's exit for the end. A process that holds them after SIGTERM: it would make a real stop hang its clients, and systemd or a container would kill it |
| The new worker | It accepts once it has joined | At once: the waiting calls would get `not_joined` after 1 s |

Nothing in a request shows whether its SDK follows redirects, since that is up to its HTTP client. So a first try is redirected, with `x-should-retry`, and any later one is served.

No worker knows that another drains. A call that was redirected once is therefore never redirected again, or two draining hosts would pass it back and forth.

A host's workers all stay for the whole drain, or calls to an idle one would wait for the busiest.

A worker that dies twice within 10 s has its port closed. Its successor may never come, and a refusal sends clients with other addresses on at once.

## What it gained

`benchmarks/strains.py` restarted three hosts of six in turn, under 300 calls a second from agents that act as a stock SDK with one URL. `drain_s` was 5. Each row is one run.

| | Calls that ran out of retries | 503s | Failed connections |
| --- | --- | --- | --- |
| 0.3.0, SIGTERM and a new start | 1,187 | 2,519 | 3,982 |
| `--restart` | **0** | 295, for the calls that the drain cut | 1 |

## Waiting for the open calls

| For a call that outlasts `drain_s` | Verdict |
| --- | --- |
| A redirect | The ledger would see [two tries with one count](quarantine.md#a-redirect-for-agents-with-one-url), and the generation is still lost |
| The old worker finishes it beside its successor | Two lives of one name in the roster, two peer ports, and keepers that restart under it. Not built |
| **Wait for it, up to ten minutes** | `drain_s` is for a stop, where a scheduler is waiting to kill. Nothing waits for a restart, and new calls go elsewhere |

Calls that cannot be redirected are served meanwhile, so a host may never be idle. Only those that were open at the start are waited for.
Under a `dns_name` that would be every call, so there the worker refuses connections for as long as another host says that it is ready. An SDK then tries the next address, and spends no retry.

Workers used to leave together by all staying for `drain_s`. The node now asks each over a socket pair until all are ready, so an idle host restarts at once. A ready worker's answer has its listening socket, so no connection is refused in between.

The same strain, one run each:

| | 503s | Failed connections | Three restarts took |
| --- | --- | --- | --- |
| Cut after `drain_s` | 321 | 4 | About 42 s |
| Waited for | **0** | **0** | About 170 s |

## Dating a restore

A call that waited in the port must not cross a restore, and a new worker cannot tell when the last one was. So in any run that had been resumed, such calls got a false 503 unless their key was new.

| Option | Verdict |
| --- | --- |
| The restore's date, in the run's record | Hosts' dates may differ, so it is a guess |
| A keeper says how long it has known the timeline | It fails when a cluster of one host restarts |
| **Each worker leaves its timeline in a file** | All that waits in the port came after it ended. Only a restore while the port had no worker still costs a retry |

## What is left

- Calls wait while the new processes start. That took 3 s with cores to spare, and about 10 s on those hosts of 0.75 of a core. An old worker could go on redirecting until its successor accepts, but it would then have to refuse the clients that now wait.
- A call that came during the drain and could not be redirected gets a 503 if it is open at the end. That is every open call of a lone host.
- Both were looked at again, and left. Both need an old worker that serves beside its successor, and so beside keepers of another release. A lone host could instead hold new calls back while it drains, but then every call would wait for up to `drain_s`, to spare some a retry that goes on from their saved tokens.
- SIGTERM and a new start close the port in between. The worker stays for 2 s after it has cut calls, to redirect their retries.

## Versions

Two builds that both said 0.3.0 refused each other. A version from git's tags needs the tags and the repository at build time, and misses a change that is not committed.
A digest of the installed source needs neither.
