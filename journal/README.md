# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and the wrong guesses.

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
