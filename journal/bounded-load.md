# Bounding what a worker asks of a shard

## The problem

An outside tester, a model, gave three keepers a fourteenth of a core each, and sent one burst of 6,000 calls. No call or checkpoint succeeded for the next 170 s.
A worker gave a shard 2 s to answer, threw away any later answer, and sent the command again in a message of its own. Only rows had a window. Each failed call added an outcome, which was repeated for ever.
So N failed calls kept a keeper over 2 s late, and N never fell. That this also caused the refused checkpoints [at 100,000 rollouts](hundred-thousand.md) is inferred, and not shown.

The simulator showed it once each command cost a step of CPU (`tests/sim/strained.py`). With steps of 2 ms and a burst of 3,000, nothing was served again for as long as the keepers stayed slow.

## The design

- **Lanes** (`workers/lanes.py`). Arrivals, renewals, writes and other commands each have a limit on how many are under way to a shard. It follows how long answers take. Arrivals give way to the commands of calls that are finishing. A checkpoint's commands take no lane, and its held replies' writes pass the limit while the shard is prompt.
- **A late answer counts** (`workers/courier.py`). After 2 s a worker asks the leader which of its messages it still has, with one small question for the shard. Only one that the leader lacks is sent again. `Fanout` and `Feed` also count late answers.
- **A refusal costs the shard nothing.** A call that is refused before its arrival has left sends no outcome.
- **A renewal waits for no sync,** since its permission is on disk already. A permission is dated from when its command left the worker.
- **A finished reply has one deadline,** of 29.5 s. It is then kept as an orphan for its retry. A worker that cannot read a reply in 22 s refuses it, and the kernel kills one that has done neither in 26 s.
- **Open calls count against the disk** (`keepers/open_rows.py`), each as at least its request's size.

## What was tried

These are simulated, on three hosts with three shards. "Steps" is the CPU time of each of a keeper's callbacks.

| Tried | Result |
| --- | --- |
| A bound on repeats alone, by the tester | The jam ends, but most of the burst fails |
| A first limit of 128 arrivals, and an outcome for each refused call | Steps of 4 ms and 600 calls a second: 0 to 3 replies a second, and two changes of leader. 7,815 outcomes were sent for 3,329 arrivals |
| Limits that fall to 2 whenever answers are slow | On narrow links it is rows that make arrivals slow. Arrivals then waited 4 s in their lanes, and refusals came late |
| A floor of 64 commands a shard, whatever the cause | Narrow links were well. With steps of 4 ms, no permission was fresh, and almost nothing was served |
| That floor, unless the leader says that its loop is late | Chosen |
| Arrivals that may take 0.8, 1.3 or 1.6 s of a late leader | About 10, 15 and 50 replies a second with steps of 4 ms, since a round with no queue takes much of that. Chosen: 1.6 s, and a renewal that comes stale halves the arrivals' limit |
| Arrivals that wait up to 20 s in their lane, as requests do in a worker | On real processes, calls were slow until 20 s after the burst. Chosen: 8 s of work, and 1.5 s once refusals have lasted for 5 s |
| Syncs of 2 s with only the renewal changed | 37 to 84 of 100 calls a second, since windows took the syncs for a queue. With room for the time of a small write, none was refused |

## Not chosen

- **A connection of their own for a checkpoint's messages.** A keeper reads every socket in each turn, so only a short queue helps. A new connection would add a handshake to the stall.
- **Quarantine for a starved worker beside busy ones.** It comes back as soon as the others are overloaded, which they then are.
- **Learning that a continuation's row is far smaller than its request.** A wave of large tool results would then overrun the disk. So a disk that is nearly full refuses some calls that would have fitted.

## On real processes

Three hosts shared two cores of a busy machine, with generations of 1 s. Each strain lasted for 40 s, with a checkpoint in the middle. One run each.

| Strain | Agents | Replies a second, by 5 s | Errors | Longest call | Prepare and commit | After 5 to 10 s, the longest call |
| --- | --- | --- | --- | --- | --- | --- |
| Keepers run 5 ms in 100 | 1,000 | 39 to 141 | 74 `ledger_unavailable` | 27.4 s | 14.0 and 8.9 s | 2.7 s |
| Workers run 5 ms in 100 | 1,000 | 24 to 266 | None | 27.6 s | 3.8 and 4.3 s | 2.2 s |
| Syncs take 2 s | 600 | 27 to 119 | None | 12.9 s | 5.8 and 10.6 s | 2.3 s |

With all keepers and workers on a share of one core, 1,000 agents got 120 to 140 replies a second. With 8,000 it was 47 to 143, and the rest got `worker_busy`. A checkpoint took 2.0 and 2.1 s.
But calls were slow for 17 s after the last was sent, since a worker waits out a queue of up to 20 s as a burst. That stays: with a shorter one, a large restore would spend its agents' retries.

## What it costs

- A call takes 1.1% more instructions, by the ruler, where each command has a message of its own.
- In the simulator, a commit of 2,000 held replies takes as long as before: 73 to 131 ms, on 1 shard and on 12. Before its writes could pass the limit, it took 40 to 60 ms longer on 1 shard.
- A burst with over 8 s of a shard's work in arrivals, or over 24 s in rows, gets some 503s. Rows used to wait for 75 s.
- A reply that waited before a long pause can reach its deadline in that pause. It is then not in the checkpoint, and its retry adopts it.
- A reply that a starved worker never read is generated again.
