# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and the wrong guesses. Figures are those of
the time. [Performance](../docs/performance.md) has the current ones.

| Area | Decisions |
| --- | --- |
| The barrier | [Release before the last vote](release-before-the-last-vote.md), [what TCP shows](what-tcp-shows.md), [buffered streams](buffered-streams.md), [keep-alives](keep-alives.md), [the stall](stall.md) |
| The ledger | [The store](ledger-store.md), [the control store](control-store.md), [failover times](failover-times.md), [archives](archives.md) |
| Lineage | [At the shard](lineage-at-the-shard.md), [the canonical form](canonical-form.md), [`previous_response_id`](previous-response-id.md), [real clients](real-clients.md) |
| Training | [Samples](samples.md), [token-in mode](token-in.md), [weight versions](weight-versions.md) |
| Running it | [Security](security.md), [limits](limits.md), [full disks](full-disks.md), [metrics, logs and the doctor](operations.md), [the baseline](baseline.md) |
| Running it | [Security](security.md), [limits](limits.md), [full disks](full-disks.md), [changing hosts](changing-hosts.md), [the baseline](baseline.md) |
| Running it | [Security](security.md), [limits](limits.md), [full disks](full-disks.md), [the status page](status-page.md), [the baseline](baseline.md) |
| A worker's speed | [The cost of a call](cost-of-a-call.md), [aiohttp against httptools](http-server.md) |
| Testing | [The simulator](simulator.md), [the drill](drill.md), [separate machines](separate-machines.md), [the check from outside](independent-check.md) |
| Running it | [Security](security.md), [limits](limits.md), [full disks](full-disks.md), [the baseline](baseline.md) |
| Testing | [The simulator](simulator.md), [the drill](drill.md), [timed runs](timed-runs.md), [separate machines](separate-machines.md), [the check from outside](independent-check.md) |
| Bugs | Found by [the simulator](bugs-simulator.md), [the fault matrix](bugs-drills.md), [races and proxies](bugs-races.md), and [reading](bugs-review.md) |
## The barrier

- [Release before the last vote](release-before-the-last-vote.md)
- [What TCP shows about a client](what-tcp-shows.md)
- [Buffered streams](buffered-streams.md)
- [Keep-alive events](keep-alives.md)
- [The checkpoint stall](stall.md)

## The ledger

- [The ledger's store](ledger-store.md)
- [A ledger that does not age](storage.md)
- [The control store](control-store.md)
- [How long a failover takes](failover-times.md)
- [Full disks and deletion](full-disks.md)
- [Archives](archives.md)

## Lineage

- [Lineage at the shard](lineage-at-the-shard.md)
- [A canonical form for histories, and rows as deltas](canonical-form.md)
- [`previous_response_id`](previous-response-id.md)
- [What real clients send](real-clients.md)

## Training

- [Samples](samples.md)
- [Token-in mode](token-in.md)
- [Weight versions, updates and routed experts](weight-versions.md)

## Running it

- [Changing hosts](changing-hosts.md)
- [Security](security.md)
- [Limits](limits.md)
- [The status page and `explain`](status-page.md)
- [Metrics, logs, the doctor and start-up time](operations.md)

## Speed

- [The baseline](baseline.md)
- [Timed runs](timed-runs.md)

## Testing

- [A simulator of our own](simulator.md)
- [How the drill knows what a client got](drill.md)
- [Faults on separate machines](separate-machines.md)
- [Checking the promises from outside](independent-check.md)
- [Running the manual](manual.md)

## Bugs

- [Found by the simulator](bugs-simulator.md)
- [Found by the fault matrix](bugs-drills.md)
- [Found with races, rude clients and proxies](bugs-races.md)
- [Found by reading](bugs-review.md)
