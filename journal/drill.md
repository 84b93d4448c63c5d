# How the drill knows what a client got

## The problem

The first promise is about clients that leave. A worker calls a reply delivered when the client's kernel has
acknowledged it, and a client can close a microsecond later without reading. A checker that sees only what the agent
read would report such a row as a phantom. A checker that excuses every client that left near a reply would miss the
bug that the system exists to prevent.

## Options

| option | verdict | basis |
| --- | --- | --- |
| An HTTP library, and a time margin around each departure | The margin is an excuse that grows with load. | argued |
| Read the socket, then close it | Bytes can be acknowledged between the two calls. | argued |
| Stop the kernel accepting data, read what is there, then close | Nothing is acknowledged unseen. Chosen. | measured |

For a FIN, `shutdown(SHUT_RDWR)` stops the kernel. For a reset, a socket filter that drops everything does, and the
same filter plays a machine that vanishes, with no privileges. `tests/drill/test_connection.py` reads the server's
unacknowledged byte count to confirm both. The price is a small HTTP client of our own, and Linux only.

So a row is excused only when that client's own socket held the whole reply. In a full-size checkpoint of 15,739 rows,
11 were of that kind, and the report counts them. A socket left open after a retry or a cancel acknowledges whatever it
is sent, so the excuse would cover a system that ignored both. A separate check closes that hole.

## Held, carried or queued

From outside, all three are a reply that comes after the reopening. Asking the cluster would be trusting it. Instead
each request tells the stub how long to take. A reply that comes sooner than that after the reopening was admitted
before the close, which bounds `carried` with no assumption. To say that an absent call must have been ready takes an
assumption about delay: one second, plus the worst delay seen nearby. Calls inside that margin are counted and not
judged: 8 in the checkpoint above, and 100 when the machine was overloaded and the pause was 2 s. Near a fault that
check is off.

Arrival times are the kernel's (`SO_TIMESTAMPNS`). A busy generator can read a reply that arrived before the close
after `prepare` has answered, which would look like a reply during the pause.

## Wrong guesses

- We took the kernel's stamp to be the data's. A FIN that follows unread data overwrites it, so a client that never
  reads needs another clock.
- The first full-size run never ended. In Python 3.11, `asyncio.wait_for` can swallow a cancellation, and one agent in
  4,000 played on after the order to stop. The generator uses `asyncio.timeout`.
- Reading every checkpoint with its replies took 35 s for 100,000 rows, and each checkpoint lists its predecessor's rows
  again. Replies are now compared in the listings of the ledger only.

## The rules in full

What the drill does and demands, as of release 0.3.0. [The manual](../docs/contributing/drill.md) says how to run it.

### Scenarios

`models` and `models-rolling` send a quarter of the turns to [a judge](../docs/models.md), and give half of the rollouts a budget.
`long-replies` and `rolling-long-replies` [save tokens](../docs/reference/saved-tokens.md) every second, and fail unless calls went on from them.

A race, such as `commit-vs-abort`, fails unless each side won at least once. To get there, the drill gives more of a head start to
whichever side lost last. The proxies' scenarios run the [example configurations](../docs/operations/proxies.md) with only the addresses
changed, and also changed so that they hide disconnects.

`rolling` takes [rolling checkpoints](../docs/rolling.md) through the trainer's own client, and restores one. `rolling-faults` loses a worker, a keeper, a host and
the trainer, each in the middle of a roll. `safe-points` does the same with `in_call` and snapshots of up to 35 s. The checks below apply to each rollout, with its hold as the close and its release as the reopening. For a rollout that began
during the roll, the close is taken to be the roll's opening, and for one that was never cut, the commit.

In these scenarios a roll's snapshots begin over 8 s, and each takes 2 s, give or take a quarter. 70% of them freeze the agent and its tool, and 30% close its connections. 4% fail,
and each further try fails half of the time, so a quarter of those rollouts end in `without`. `--rolling`, `--hold`, `--dropping`, `--failing` and `--slow` change this.

The checks that are marked † below are skipped near the loss of a worker, though a try and its retry must make one call there too. A fault that kills or freezes no worker excuses nothing.
With `--outside-faults` the trainer probes every worker, and records one that is silent, refuses connections or has restarted. Only those count as faults.

### The matrix

The matrix takes each fault that `rollbook drill list` shows from `kill-worker` on, and strikes a small cluster under load with it. It does so with each control
store, and in each of five phases: open, preparing, prepared, committing and restoring. A frozen process is woken in a random phase, after
it has been replaced. A case fails if a promise is broken, the cluster does not become whole again, a refusal lacks a name
or advice, or a call fails on a worker that the fault spared. A second sample, or an agent that the drill restarted in a retry, may get `overtaken`. One that changes hosts also fails if the copies or leads end up uneven.

`rack-gone`, `freeze-rack` and `name-racks` strike a whole rack of two hosts. `peak-rack-gone` and `peak-rack-silent` do so at full size, and run only when named.

`kill-in-compaction`, `return-after-compaction`, `verify` and `power-cut-in-segments` use segments of 128 KiB, so that a short
run has many. The first three follow a script of their own, and end by demanding that `rollbook verify` finds nothing.

Full, failing and slow disks, and the bytes that a power cut drops, are imitated by a `sitecustomize` module that only the drill installs.

### The soak

One cluster takes about 150 calls a second from 300 rollouts of 12 turns. The trainer deletes rollouts as they end,
checkpoints every 40 s and keeps the last two. Twelve more rollouts live for the whole soak, so that compaction has to
move calls. The load comes in rounds of two minutes, each with its own agents. Another process checks a round's record
against the six promises, and the record is then removed. A round that fails stops the soak, and its record stays.

Every 5 s a line goes to `footprint.jsonl`, with the resident memory and descriptors of each process, the drill's own
included, and the bytes under each host's directory, less what deleted rollouts [may leave for good](../docs/reference/retention.md#when-the-disk-comes-back).
The soak exits 0 only if no process restarted and every series is flat. The first quarter of the run is
warm-up, and 4 MiB or 8 descriptors count as noise. A series is flat if both of these hold:

- Its mean over the last quarter is at most 10% above its mean over the second, plus the noise.
- It did not rise by more than the noise in both the third and the last quarter, as a slow leak would.

### The traffic

| | |
| --- | --- |
| requests | Histories grow over 33 turns, from 50 to 320 KB at full size. Sixteen rollouts share a first prompt. 70% of replies call tools. |
| timing | Generation times are log-normal, with a p99 of 8 times the median. One call in ten follows its parent at once. One rollout in 500 is some 30 times busier. |
| connections | Each call goes to a random worker other than the last. 30% are streamed, and 30% use a fresh connection. |
| repeats | Errors are retried with `x-stainless-retry-count`, and by a fifth of agents with `Idempotency-Key`. 2% of turns are asked twice and get equal replies; 2% fork. |
| leaving | The client gives up on 2% of requests, and on a fifth of those that are waiting when the gate closes. Some do so just as their reply is sent. |

A client that gives up closes or resets its connection, and retries at once, later or never. Or it leaves that socket open while it retries or is cancelled at another worker. Or it
never reads, and then closes. The record calls these `close`, `reset`, `timeout`, `retry`, `cancel` and `deaf`.

The trainer snapshots its agents in each pause. After a restore it puts back those whose rollouts the checkpoint lists, and
starts again any that is neither listed nor ended. It names the last reply that an agent read when it ends the rollout, as
`last_call` or by an ack. It acks a call in doubt if its agent read the reply, and otherwise abandons it.

### Agents that lack what their kernel took

To test the sixth promise, some agents must not read all that they are sent. `steady`, `full-size`, `demo`, `refusals`, `restores`, `host-loss`, `dialects`, `new-cluster`,
`kept-doubts` and the rolling scenarios therefore add these. The benchmarks and the fault matrix keep the plain traffic, so that their figures can be compared over time.

| agent | share | what it does |
| --- | --- | --- |
| sampled | 75% of rollouts | Equal requests get [different replies](../docs/contributing/stub.md#replies-that-vary). Half of these rollouts ack none of their side calls. |
| parallel | 3% of their turns | It asks for 2 to 8 replies at once, with no key, and goes on from one. Each request counts its own retries, and a quarter of the turns arrive only as retries, as after a refused connection. |
| `halt` | One way of leaving in eight | Its process is stopped with the socket open, and is killed later. The trainer then cancels or finishes the rollout. |
| `silent` | The same | It ignores every packet, and sends no FIN. Some never return, and the trainer takes as long to notice. |
| resetting | 5% of replies | It reads the whole reply, and resets the connection before its kernel has acknowledged it. |
| frozen | 15% at each checkpoint | It stops reading shortly before the `prepare`, so its snapshot may lack a delivered reply. |
| restored from disk | 30% at each restore | It runs its last tool again. The output differs, and so does its next request. |
| failed snapshot | 2% at each checkpoint | The trainer commits `without` it. |

### The checks

| promise | violation | meaning |
| --- | --- | --- |
| Exact | `phantom` | A checkpoint row, or a delivered row, whose reply reached no client's socket. |
| | `missing` | The checkpoint lacks a call that it should have. Either its reply was taken before the reopening, or its client stayed and the stub finished it in time, or † it was sent in time to be ready and nothing shows that it was still generating. It is also a violation if more admitted calls are absent than `carried` counts. |
| | `wrongly unconfirmed` | An unconfirmed call is proven, or no reset, silence or lost worker explains it. |
| | `parallel samples mixed up` † | Equal requests with equal retry counts did not each get a reply of their own. |
| | `late`, `wrong kind` | A row whose call or reply is on the wrong side of the close or the commit. |
| | `reply during a pause`, `reply during a hold` | A reply arrived between `prepare`'s answer and `commit`, or between a `hold`'s answer and its release or lapse. |
| | `sent after it was called off` † | A reply went to a socket whose client had long since retried or been cancelled, or to a try that reached the ledger after its retry, or a request and its only retry each got a call. A cancel counts from when it was answered. If that took long, the delay is excused only as far as other calls were slow too, up to 15 s, and never if the cancel waited for the pause to end. |
| | `not deleted` | A deleted rollout is in the ledger, or in a checkpoint begun afterwards. |
| | `changed`, `miscounted` | A checkpoint reads differently at the end of the run, or disagrees with its counts. |
| Durable | `lost`, `taken but not delivered` | A reply that an agent took is not a delivered row at the end of its timeline. One whose client reset may be cut off until a quote or an ack. |
| | `ack refused` | The cluster does not know a reply that an agent has. |
| | `altered reply`, `altered tokens`, `altered sample tokens`, `altered mask or logprobs` | A row or a [sample](../docs/reference/samples.md) differs from what the agent got, or from what the stub was given and generated. |
| | `not trained on exactly once`, `sample is no longest run`, `undelivered call in a sample` | The samples break [their definition](../docs/reference/samples.md#which-calls-make-a-sample). |
| Continuous | `broken link` | A rollout's first continuation after a reopening or restore is not linked to its parent. |
| | `not replayed` | A restored agent repeated a committed request and got another call. |
| | `wrongly turned away` | A waiting client got a 410 that no restore or `abandon` explains. A request with no key must not get one for being replaced. |
| | `displaced by no retry` | A request got 503 `overtaken` or `call_replaced`, though no equal one had a higher retry count. |
| | `rollout not listed`, `rollout wrongly listed`, `not cancelled`, `wrong snapshot` | A checkpoint resumes the wrong rollouts or names the wrong snapshot for one, or a restore left alive one that had no snapshot. |
| | `reappeared`, `restored wrongly`, `discarded history served` | The restored timeline is not exactly the checkpoint. |
| | `stale ending obeyed` | A cancel, finish or ack that names an earlier timeline did not get 410. |
| Never wrong | `wrong parent` | A link is not the call that the agent continued from. |
| | `too few verified` | Under 99.9% of continuations that have no equal twin are verified. |
| Refused | `guessed`, `two outcomes`, `unexpected outcome` | A checkpoint committed despite a lost worker or its time limit, or was refused with no fault. |
| | `refused for a doubt` | A checkpoint was refused as `in_doubt` with no fault, or despite `on_doubt="keep"`. |
| | `held too long`, `lapsed early` | A hold kept a reply for over 30 s, or lapsed within 28 s. A roll's `hold_limit_s` moves both. |
| | `no safe point` | A rollout was cut `in_call` with no request open. |
| | `slow to reopen` | No reply within 5 s of a worker's death in a pause, or of the pause limit. |
| | `waited through two pauses` † | A call that one pause queued is not held by the next, although it had time to be ready. |
| | `waited too long` | A call's total time, less its generation and any later pause, is over 30 s. If a pause held its reply, the waits before and after the model each have 30 s. |
| Seen | `lacked reply trained on` | The rewarded agent never read it, nor an identical twin of it. |
| | `proven reply not trained on`, `trained on twice` | A reply that a [chain of proofs](../docs/reference/samples.md) leads to is not trained on exactly once. |
| | `wrong reason`, `wrong proof` | The samples' account of a reply disagrees with what the clients and the trainer sent. |
| | `undelivered call trained on`, `wrong ending` | The samples disagree with the rows, or with what the trainer said in this timeline. |

The drill reads every rollout's samples at the end of each timeline, and each checkpoint's at the end of the run. It judges
them all by what the agents read. To check their tokens, it plays each rollout again through the stub's model. Past 1 GB of
requests in a timeline it does so for an even share of the rollouts, and past 4 GB of checkpoints it reads only the latest.
`--all-samples` lifts both limits.

Some cases cannot be judged from what the clients saw. The report counts them by reason, most of them on its `not judged` line.
A promise is `untested`, and the run fails, if [under 90% of a rule's cases](checks-on-real-clusters.md#a-floor-under-what-is-judged) away from faults were judged.

- **`rollouts whose samples cannot be foretold`.** One has a call that is still undecided or a sample with a call that no client's socket got,
  or its agent is not scripted.
- **`unread replies that nothing yet speaks against`.** The rollout is still live, and its agent has been stopped or frozen
  since that reply.
- **`rows acknowledged but left unread`.** The drill allows such a row only if the client's own socket held every byte of the reply when it left.
- **`late tries replayed what their retry had got`.** Such a try adds no row. The `overtaken` scenario makes some.
- **`rows that a proxy took for a client that had left`.** The drill allows such a row only behind a proxy, and only if its client left and the worker
  could not have heard of that in time, from a retry, a cancel or a disconnect that the proxy passed on.
- **`sent just before the close`, `finished just before the reopening`.** The first may have been queued, and the second
  carried. "Just before" is one second, plus the worst delay that other calls met around then.
  A Chat Completions reply says when the stub finished it, so for those only the delay after that counts, and none if its row shows that its worker had it.
- **`near a fault`.** A fault is near from its start until 10 s after its end. One that takes workers away for long is near other workers' calls only in its first 30 s, and within 10 s of its end.
- **`finished while its worker did not answer`.** It was frozen or cut off until the reopening.
- **`while other calls were as slow`.** A reply came over a second after a retry or a cancel, which may have taken that long to reach the ledger. Once the ledger has answered either, no load excuses more than 4 s.

### The figures

A call is *in doubt* from the first `/v1/status` that lists it to the first that does not, polled twice a second.

`rollbook drill bench` starts a cluster twice. First, 16 callers a worker saturate it through a stub with no latency,
and the CPU time of every rollbook process is read from `/proc`; the stub and the generator are left out. Then it runs
`--rate` calls a second with five checkpoints. Requests average 128 KB, with about 32,000 prompt ids and 300 generated.
If no promise was broken, it prints one `name value` line per figure, such as `cpu_ms_per_call` and `stall_worst_ms`.

## Timed runs in full

Agents begin in mid-rollout, so their first calls store whole histories. Those calls are spread over `--ramp` seconds. The default is
8, the time from one of a rollout's calls to its next. `--ramp 0` sends them all at once, as the `crowd` scenario does on one machine.

Each call goes to a random worker, which is the worst case, unless you give `--routing base-url`.

Meanwhile `--readers` ranks, each a process, follow their parts of the run, check that each ended rollout's samples account for all of its calls, and delete it. There are 1, 4 and 8
for the three loads, and none for `saturated`. They run on the trainer's machine, or are shared among `--read-on r1,r2`, which run the same command. The run fails unless each ending went to exactly one rank.

The trainer saves every checkpoint to `--save-to`, a directory or bucket that all hosts share. Without that option it saves only if the drill starts the cluster.

Every machine follows a timetable that it works out from the options. The trainer listens on `--port`, where it tells
the time over UDP and, at the end, takes each machine's record over HTTP. It leaves the merged record and `result.json`
in `--out`. The run fails if a checkpoint is refused, if the restore takes over 2.5 s, or if reading the ledger before
the restore takes longer than `--audit`.

Every row of the ledger and of each checkpoint is checked, once the agents have stopped. About 10,000 replies and the
samples of 500 calls are compared in each timeline. The ledger is not listed between the restore and the first call, which would distort the restore's time.
Each machine settles its own agents' calls in doubt, in the 3 s before each pause and once they stop.

| figure | definition |
| --- | --- |
| `calls_per_s`, `*_cpu_ms_per_call` | Over the second half of the time before the first pause. |
| `stall_*` | As above, but a queued call counts until the stub says that it had it. `stall_with_stub_*` is the upper bound. |
| `restore_until_admitted_ms` | The restore request, plus the time from the first call sent until every agent's has reached the model or been replayed. Of that, `restore_sending_ms` is how long the load generator itself took to send 99% of those calls. The others are late because their agents first end a rollout, or retry. |
| `steady_added_*`, `crowded_added_*`, `starting_added_*` | Added latency, less the lateness that the stub reports. `starting` is the first half of `--warm`, and `crowded` the 5 s after a reopening or the restore. |
| `reopened_added_*` | The same for calls sent from the start of a commit until 1 s after its end. They wait for the reopening, which the stall does not count. |
| `*_stub_late_*` | How late the stub says that it was. It cannot see all of its own delay, so where this is high, it also causes some of the added latency. |
| `*_slowest_share_after_model` | How much of the slowest 1%'s added latency came after the stub had finished. |
| `followed_calls`, `ended_to_read_*`, `ended_to_deleted_*` | The calls that the ranks read, and how long after a rollout's end its rank had the samples, and had deleted it. A rank deletes twice a second. |
| `saves`, `save_worst_ms` | The checkpoints that were saved, and the longest that one took. |
| `generator_lag_*` | The longest that a generator process was late, in each second. |
| `busiest_*` | The share of a core that the busiest process of that kind used, or of its cores that the busiest machine did. |
| `clock_error_ms` | The most by which a machine's times can differ from the trainer's, when they were compared. |

### With rolling checkpoints

`--rolling SECONDS` makes every checkpoint a roll, with snapshots of 2 s that all freeze their agents. `--failing`, `--slow` and `--dropping` are 0 unless given. The trainer opens and commits,
and each machine of agents holds, snapshots and releases its own. A roll that waits for a slow snapshot puts off those after it.

| figure | definition |
| --- | --- |
| `lost_per_rollout_s`, `lost_percent_of_10_min` | The time that a rollout loses, averaged over those that needed a snapshot. It runs from sending the hold until the release is answered and any held reply has come, or a dropped call's retry is answered. Time in which the rollout's call was generating is not lost, and is left out. |
| `hold_and_release_*` | What rollbook adds to one snapshot: the two requests, as the trainer's client sees them. `release_until_reply_*` is from sending the release until a held reply arrives. |
| `engine_calls_percent_of_normal` | The rate at which calls reached the stub while snapshots were being started, as a share of the normal rate. That is measured between rolls, and in the second half of the time before the first. |
| `longest_held_reply_s` | From when a reply was ready and its rollout held, until it arrived. |
| `dropped_calls_generated_again` | Of the `dropped_calls`, those whose retry went to the stub again. |

## The stub in full

With `--tokenizer`, the stub splits one word of each reply in two, so that, as with a real model, tokenising the text again can give other tokens. It needs `rollbook[tokens]`.
`--routed-experts` returns what `rollbook.stub.routed_experts(token_ids)` computes.

| Route | Answer |
| --- | --- |
| `POST /v1/chat/completions` | One unstreamed choice. `return_token_ids`, `return_tokens_as_token_ids`, `logprobs`, `seed`, `tool_choice` and `max_tokens` work as in vLLM. A disconnect cancels it. Its `system_fingerprint`, `stub-ID-TIME+LATE`, tells the drill which stub answered, the Unix time at which it finished, and how many seconds late that was. |
| `POST /v1/completions` | The same for a `prompt` of token ids. `max_tokens` defaults to 16, as in both engines. It can stream, in chunks of `stream_interval` tokens. |
| `POST /generate` (SGLang) | The same, always streamed. |
| `POST /pause`, `/resume`, `GET /is_paused` | As vLLM, with `?mode=` `abort`, `wait` or `keep`. New requests get 503, or wait under `keep`. |
| `POST /pause_generation`, `/continue_generation`, `GET /ready` | As SGLang, with `mode` `abort`, `retract` or `in_place`. New requests wait. |
| `GET /weight_info` (vLLM), `GET /model_info` (SGLang) | The `weight_version`. |
| `POST /update_weight_version` | `{"new_version": "7"}`. A reply that it interrupts reports half of its tokens under each version. |
| `GET /v1/models` | One model, `stub`. Requests may name any model. |
| `POST /inference/v1/abort_requests`, or SGLang's `/abort_request` | Aborts the requests that it names. |
| `GET /stats` | `requests`, `in_flight`, `generating`, `completed`, `cancelled` and `failed`, over all processes. A pause aborts those that are `generating`, and takes the others in flight for new. |

It also has the engines' health routes, and those that a worker needs to [go on after an abort](../docs/reference/engines.md#after-an-abort). An aborted answer has the tokens that were due by
then, and a prompt that ends with those gets the rest of the same reply. With `--memory FILE`, so it does from any stub that has that file.

The reply, its logprobs and its latency follow from the options, the prompt, and the request's `seed`, `tool_choice`, `max_tokens` and `stub`. A draw changes its tokens and logprobs, but not its latency.

A token is four characters, after backslashes, newlines and anything else outside printable ASCII have been escaped. A
continuation's prompt ids begin with its parent's prompt and reply ids, even if the client reorders keys, respells tool
arguments, renames tool-call ids or splits text into parts. They do not if it drops the reasoning or edits a turn, as
with a real template.

Ids have up to eight digits, against six at most for a real vocabulary, so answers are larger than an engine's: about
600 KB for a 250 KB request.

An `outline`, in a request's `stub` field, stands in for the messages.
Reading a long prompt is most of the stub's work, so in timed runs 99 agents of 100 send an `outline`. It has 16 hex digits for each part of the conversation: a name and a
number of tokens. Make them with `rollbook.stub.outline.part(identity, size)`, and `of_reply(message)` for a reply. Prompts still extend their parents, and `generate`
still computes every token, but the tokens do not spell the text. No list of objects may follow `messages` in such a request, except `tools` directly after it.

## The scenarios, the matrix and the soak

`rollbook drill list` says what each does. Most run 200 rollouts on 3 hosts of 2 workers. `full-size`, `lineage` and the `peak-`
ones run 4,000 on 16 hosts of 4, at about 500 calls/s. `sdk` needs the `openai` package, and the proxies' scenarios need their programs.
`--seed` fixes the conversations and the choice of faults, but not the timing of real processes.

The agents' histories grow over 33 turns, from 50 to 320 KB at full size, and a few rollouts are far busier than the rest. Agents stream, retry and fork.
They give up on 2% of their requests, and on a fifth of those that are waiting when the gate closes.

A failure names the promise and the violation, such as `phantom` for a row whose reply reached no client. The report also counts the cases that the clients' record cannot decide.
[The journal](drill.md#the-rules-in-full) lists the traffic, each violation and each such case. `tests/drill/` breaks every promise on purpose, and shows that the drill then fails.

The matrix strikes a small cluster under load with each fault that `rollbook drill list` shows from `kill-worker` on. It does so with each control
store, and in each phase of a checkpoint and a restore. A case fails if a promise is broken, the cluster does not become whole again, a refusal lacks a name
or advice, or a call fails on a worker that the fault spared.

Disk faults are imitated inside the keepers, so they do not reach etcd's or SQLite's own files. A frozen host's kernel still acknowledges packets, which a dead machine's does not.

One cluster takes about 150 calls a second, while the trainer deletes rollouts as they end and checkpoints every 40 s. The promises are checked every two minutes.
`footprint.jsonl` records each process's memory and descriptors, and each host's disk. The soak passes only if no process restarted and none of those keeps growing.
The workers' caches take about ten minutes to fill, so a short soak may take that for growth.

The first of `--machines` is the trainer's address, and the others play agents. To get the hosts' CPU and memory, run the same command on them too, with a `--me`
that is not in `--machines`. Give no machine two roles, since it reports on all of its processes together. Each host should
run `rollbook stub --processes 4` for its own workers.

Each call goes to a random worker, which is the worst case, unless you give `--routing base-url`. Meanwhile `--readers` ranks read and delete the ended rollouts.
`--rolling SECONDS` makes every checkpoint a roll, with snapshots of 2 s. The trainer leaves the merged record and `result.json` in `--out`.
[The journal](drill.md#timed-runs-in-full) defines each field of that file.

## The loads of timed runs

| load | rollouts | traffic | steps |
| --- | --- | --- | --- |
| `today`, `tenfold`, `reach` | 4,000, 40,000, 100,000 | One call a second for every 8 rollouts. Requests grow from 50 to 450 KB | A restore, then 20 checkpoints of `--hold` |
| `heavy` | 32,000 | Half that rate. 128,000 tokens, and masks | The same |
| `saturated` | 64 a worker | No waits. 128 KB a request | 30 s of calls, then one checkpoint |

With `--outside-faults`,
it probes the workers only as often as an agent does. Before it judges, it prints `chronicle.txt`, which has each checkpoint, fault and 5 s of calls, with the time of day.

In any run, a stuck upload or a lost acknowledgement excuses a call only if [its client's own kernel shows it](lost-packets.md#the-drills-evidence).

## Steering the stub

These are the fields of a request's `stub` object.

| Field | Effect |
| --- | --- |
| `latency_s` | The wait before the answer. |
| `tokens` | Tokens in the text, counting the end token. Reasoning and tool calls come on top. |
| `text` | The exact text. There is then no tool call or reasoning unless those fields ask for it. |
| `tool_calls` | How many tool calls to make, whether or not tools are offered. |
| `reasoning` | Whether to add reasoning. |
| `vary` | Whether this reply [varies](../docs/contributing/stub.md#replies-that-vary), whatever `--vary` says. |
| `status` | Fail with this HTTP status, after the wait. |
| `finish_reason` | Reported in place of the true one. `"abort"` imitates an aborted generation. |
