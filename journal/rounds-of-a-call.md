# How many rounds a call needs

**Decision:** a call has one synced round, its row's. An outcome rides on the next sync. An arrival still waits for a second copy in memory: answering it alone was built (commit 87f2d39), and taken out.

## The floor

A reply must be on two disks before it is sent, so one synced round is the floor. A call had three: its arrival (in two memories), its row (on two disks), and its
outcome (on two disks, after waiting 20 ms for another call to share with). A shard of today's run sees a call every 60 ms, so the outcome usually had a sync to itself.

## Each change by itself

3 hosts of 2 workers with 400 rollouts and 40 KB requests, which gives each shard today's rate. The four variants ran at the same moment, three times, on a machine with
a load of about 30 on 32 cores. The stub's CPU was 3.2 to 3.4 ms a call in all twelve runs, and the workers' 6.4 to 7.0.

| | Keepers' CPU a call, ms | Added p50, ms |
| --- | --- | --- |
| As it was | 9.3, 8.7, 9.4 | 15.6, 14.1, 16.7 |
| The leader answers a plain arrival alone | 9.0, 8.9, 9.5 | 14.2, 12.2, 16.1 |
| An outcome waits for the heartbeat's sync | 8.2, 8.0, 8.2 | 15.7, 13.5, 17.9 |
| Both | 8.2, 7.9, 8.1 | 14.1, 12.2, 16.8 |

The first saves 0.5 to 1.9 ms here and no CPU, and on a network it saves a round trip as well. The second saves a tenth of the keepers' CPU and no time.

## What each costs

- **A lone answer** can be lost with its leader. That call's row is then refused with a 503, and nothing is sent, so we took it to be safe, and 500 simulated seeds agreed.
  That was a wrong guess. The second copy also shows that the leader has not been deposed. In seed 7000441 an old leader that was cut off let a call reach the model after the
  trainer had ended its rollout through the new one. No reply could have left, but the agent was owed a 410 and an engine worked for nothing. A lease would narrow that, and would
  put a clock into a rule that needs none, for about a millisecond.
- **A later outcome** is in doubt if its worker and its leader die together, as they do with their host. That is now the sends of the last 50 ms on average, and was those of the last 20.
  An agent that goes on through another host settles its own.

## Not built

| Idea | Why not |
| --- | --- |
| Start generating while the arrival is under way | A request that turns out to be a replay, or to belong to an ended rollout, would reach the model. The manual says that a replay generates nothing, and the worker cannot know beforehand. With the worker on its leader's host, the arrival is one loopback round trip, which leaves little to gain |
| Give held replies their permission during the hold | A retry or a cancel in the pause could then not win at once, and a lost worker would leave all its held calls in doubt |
| Send a queued request to its engine during the hold, all but the last byte | The engine would see requests while admission is closed |
| Keep an outcome in two memories only | The worker forgets it once it is answered. If both copies then lost it, the send would block every seal for as long as that worker lived |

## The syncs of an ordinary call

An ordinary call makes three entries, but waits for only one sync, that of its row. Its arrival need only be in two voters' memory, since if that is lost the row is
refused and nothing is sent. Its outcome goes to disk with the shard's next sync, since no client waits for it.
Calls share syncs and log entries, and large rows [wait in their workers](../docs/reference/limits.md#overload) so that they do not crowd out replication.
