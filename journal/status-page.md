# The status page and `explain`

An operator could list rows and read `/v1/status`, but nothing gave a rate, the length of a pause, or who had abandoned a
call. The ledger had no way from a call's id to the call. The figures here are from one busy machine with 16 hosts, 64
workers and 911 checkpoints. Only the chosen options were built, so the others have reasons and no numbers.

## Finding a call by its id

| Option | Cost |
| --- | --- |
| An index of call ids | 43 million keys a day on each of three copies, for a question asked a few times |
| Require the rollout | Whoever has only a reply's `id` cannot ask |
| The shard's number in the id | Wrong once an archive is loaded into a cluster of another size |
| A 4-byte digest of the rollout | It does not give the shard, so every shard is asked, and each answer waits for an fsync |
| **The whole 8-byte digest** | 17 more characters. One shard, one rollout, 20 ms with the messages |

The digest goes last, because token-in mode makes tool-call ids from the first 16 characters, which must differ between
the calls of one rollout.

## Who saw what

The log had most of it, but compaction drops old entries and reading them is a scan. So a call keeps a *trail*, which is
empty if it was simply delivered. `Moved` names the worker that asked. A client can cause replays without end, so only the
first and last four are kept.

Each entry has the shard's first unsealed epoch. Without that, a call that was carried past a checkpoint and abandoned
afterwards looks like one abandoned in the pause. For one checkpoint under load, 4,763 explanations were compared with
its rows, and none differed. They called 147 held and 23 carried, as did the workers' own counts.

## The token in a browser

| Option | Why not |
| --- | --- |
| In the query | It reaches proxies' logs and the history |
| In the fragment | It still reaches the history, and whoever is sent the link |
| A cookie | It goes to every port of the host, and another site could have it sent with a `restore` |
| Basic authentication | Sent unasked in the same way, and there is no signing out |
| **A form, session storage and a header** | The page's files must be public, and any script on the page could read the token |

That last risk is why the policy also has Trusted Types with no policy at all: `innerHTML` throws, whatever our code does.
`form-action 'none'` keeps the token out of the URL even if the script fails to load.

## Rates

Differences between polls would leave the chart empty when the page is opened, which is when it is wanted. So each worker
keeps 300 one-second counts, at 0.7 µs a call, and they are added up by age, which needs no common clock. Latency is in
buckets of an eighth of a doubling, since quantiles cannot be added.

An idle cluster used 1.57 and 1.41 cores, and 1.54 and 1.41 with a page open. The cost is lost in that noise.

Metadata can be 1 MiB a checkpoint, and the store gives it with the list. Reading all of it after each pause would grow
with the run, so a worker keeps the list and reads only the name whose pause it saw. Opening the page still reads it all.

## The stall

One number would mislead: the gate is closed for as long as the trainer's snapshots take, and the commit goes on after
the reopening. So there are three, each from one clock. An attempt that is refused or aborted has no `closed_s`, since
the workers do not report on it again.

## A token that changes nothing

Viewing needed the token that can also restore and delete.

| Option | Cost |
| --- | --- |
| A second secret in the file | Existing clusters need a new file and a restart |
| Tokens in the control store | They could be revoked one by one, but none could be made while the store is down |
| **A signature of a fixed text, by the cluster's token** | It changes only with that token |

Opening every `GET` to it would open later routes unseen. So the reads are a list, and a test walks the routes of every
module that has any. Its prefix lets a client refuse to make a key, which would otherwise fail only at the agent's first call.

## Showing the run

| Figure | Chosen | Passed over |
| --- | --- | --- |
| What is trained on | The shard's answer from which samples are made | Judging in the page, which could disagree with them |
| Rewards | Each shard's last endings, read every 5 s while someone watches | Counting at `finish`, which counts retries twice, keeps what a restore undid, and costs a run that nobody watches. Following the feed, which reads the whole run first |
| Live rollouts | A count of the table that each leader keeps for seals | Listing them |
| Hours and days | Two more rings of 300 steps, fed once a second, and read only when chosen | A longer ring of seconds, which every poll would carry |
| Saved | The run's record, as the metrics read it | The status's `archive.saving`, which is empty while the control store is silent, so that all would look saved |

With 100,000 live rollouts of one call each, in 64 shards on three hosts of one busy machine, `python -m tests.page.measure` gave 19 ms
for a poll, 221 ms for the rewards, 2.5 ms for five hours of history and 15 ms for a tree. The cluster used 1.34 and 1.59 cores
idle, and 1.59 and 1.70 while it was polled. A search by prefix took 61 ms. Counting a call took 1.2 µs. It was not measured on 32 hosts.

## Wrong guesses

- An unresolved call was first hung from its last intact call. A harness that prunes old turns then gets a dashed line
  hundreds of rows long for each pruning, and one of those took the main lane. Now it starts a branch with a short stub.
- The open calls' four phases were on one line, which wrapped in a pause and moved the whole page.

## The reasons that `explain` gives

Without `--checkpoint`, it explains the call against the present timeline's latest checkpoint. With it, the exit code is 3 if that checkpoint lacks
the call.

| `checkpoint.reason` | In it | The call |
| --- | --- | --- |
| `delivered` | yes | Was delivered before the gate closed |
| `held` | yes | Was held in that pause, and its client took it at the reopening |
| `after_close` | no | Arrived after the gate had closed |
| `carried` | no | Was still generating at the reopening, whatever became of it later |
| `abandoned` | no | Was abandoned by then. A later replay, quote or ack counts only in later checkpoints |
| `owed` | no | Was held in the restored checkpoint, and not yet replayed |
| `discarded` | no | Had been left out by a restore |
| `deleted` | no | Belongs to a rollout that had been deleted |
| `other_cluster` | no | Is not in that checkpoint, which was loaded from an archive |
| `not_committed` | no | Was asked about with an attempt that is under way, refused or aborted |

- In a [rolling checkpoint](../docs/rolling.md), read the rollout's hold for the close and its release for the reopening. A call that arrived during the hold is `carried`, and
  every call of a rollout that began after the opening is `after_close`.
- For a call that release 0.1.0 made, add `--rollout ID`.
- A call that the present timeline lacks has the fate `discarded`, `deleted` or `archived`, and no messages. Once
  [retention](../docs/reference/retention.md) has freed it, it is unknown.
- The ledger keeps only the first four and the last four lines of what the workers saw. An archive keeps none of them.

## A worker's first status

With 32 hosts of four workers, it said "1 of 128 reporting". It opens about 350 TLS connections, whose handshakes share one loop and so all ended after the limit of 1 s.
The limit is now on silence: 1 s since the last answer from anyone, counted in ten ticks so that a long turn of the asker's loop is only one, and 8 s in all.
A request that fails late is sent again, since a busy asker can overrun its own limit on connecting. Dead hosts still cost about 1 s.

In `benchmarks/barrier.py --hosts 32 --status --checkpoints 5 --control sqlite`, five first statuses had 1 or 2 workers and no sound shard, in 1.7 to 2.3 s.
Now all have 128 workers and 64 shards, in 1.8 to 2.7 s. Opening a few connections at a time was only argued: it would slow every later status too.
