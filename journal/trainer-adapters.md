# Adapters for trainers

A lab could get samples into TRL or verl in a dozen lines. But those hooks await a coroutine that a crash loses, and nothing tied the ledger's checkpoints
to the trainer's. [The manual](../docs/adapters.md) has the result.

## Who owns the list of prompts

| Option | Verdict |
| --- | --- |
| The runner saves its unfinished tasks, and gives them back after a resume | Rejected on paper. Two checkpoints would both say what comes next, and a crash between them would skip or repeat prompts |
| The ledger's checkpoint holds the trainer's state, as in the guide | Rejected on paper. Both trainers pick their own folder to resume from, and prune their own |
| **The runner only remembers each key's progress, in a file in the trainer's folder** | Chosen. The trainer asks again, and gets the rollout if the key and the task's digest match. A missing or stale file costs time and nothing else |

A synchronous trainer has no rollout under way when it saves, so a save by itself would keep nothing. But the last folder's weights are the ones that generate the next batch, and
with this design its file can be rewritten at any time. So the runner keeps it up to date until the weights change. The other option was to start TRL's next batch early. That makes
GRPO off-policy and needs a look into its data loader, so it was not built.

A file names one checkpoint of the ledger, so a newer one replaces it whole, and a rollout that has failed since is lost with it. A timed save is therefore written only if it
brings more rollouts forward than it loses. Writing nothing once a task has failed for good was rejected: a save between two tries would still erase the file, and TRL may wait an hour
for other rollouts before it stops.

## Several samples in TRL

TRL's groups, advantages and loss averages assume one row for each rollout. Extra rows would need each loss type's normalisation rewritten, and keeping one sample would drop generated tokens.
So the samples are joined in one row, and taken apart around the model's forward pass. The tests compare each sample's scores with a pass over it alone, to within 0.001.

## What the trainers do that had to be undone

- **TRL reshuffles after a resume.** With a batch spread over four steps and a resume after two, its unseeded shuffle trained on 13 of 16 rollouts. The adapter seeds it by the batch's number, once the agents have run.
- **TRL loses its place after a resume** in a later epoch, and scores a restored batch with the present weights. The adapter sets the epoch and the count of passes, and saves the old logprobs.
- **TRL resumes from a half-written folder,** going by its source. The adapter takes the last whose state file is whole.
- **verl's asynchronous mode drops a prompt whose agent loop raises, and takes the next.** With a bug of ours in every rollout, it went round the dataset for nine minutes without a step. Now the prompt stays running and the job stops.
- **verl names prompts at random,** so rollouts that began after its save could not be found again. They are now named by step and position.
- **slime normalises rewards over the whole batch** once the number of samples differs from the number of rollouts, going by its source. The adapter has a function for that.

## Wrong guesses

- A digest of the task's JSON would match after a resume. It did not for verl's restored prompts, and their rollouts started again. Sorting the fields fixed it.
- A Ray actor could register the trainers from `__main__`. Ray pickled that class with a copy of the registry, and verl's own trainers ran.
- One environment would do for both trainers. verl 0.10.0 imports a class that TRL 1.21.1 lacks, if TRL is there at all.
- slime's router would serve as the engine. sglang-router 0.3.2 drops the request for token ids, so the adapter lists the servers behind it.
- Reloading the weights into vLLM 0.32 on a CPU would load them all. Logprobs were off by 0.00004 in step 1, and by up to 0.17 after it. The tied output layer had not been reloaded.

## With a real engine

vLLM 0.32.0 on the CPU with SmolLM2-135M-Instruct in fp32, through `MODEL_SERVER=... scripts/test-trainers`. Each job was killed after step 2 and run again, once. Each rollout had three
calls and two samples or more. In each run every prompt was trained on once, and every saved rollout kept its id and its call.

| Trainer | Prompts | Rollouts saved part-way | Engine's logprobs against the trainer's |
| --- | --- | --- | --- |
| TRL | 8 | 2 | Within 0.00006 in all four steps |
| verl, `sync` | 8 | 2 | Within 0.00005 in all four steps |
| verl, `colocate_async` | 10 | 8 | Within 0.00005 for about half of the samples. The others were 0.5 to 6 apart, as is expected of older weights at a learning rate of 0.0001 |

## The cost of the hand-over

`benchmarks/handover.py`, with 3 hosts of 2 workers on one machine at a load of 67 to 89 on 32 cores, so the times are high and noisy. There were four to six runs of each size. All rollouts end at the same moment.

| Rollouts x tokens | Finish and read | Of which the trainer's CPU | To TRL's form | To verl's form | Save | Restore |
| --- | --- | --- | --- | --- | --- | --- |
| 8 x 256 | 46 to 160 ms | 20 to 32 ms | under 1 ms | 1 ms | 0.3 to 2.1 s | 0.2 to 2.3 s |
| 512 x 8,192 | 2.6 to 5.5 s | 1.4 to 2.0 s | 0.3 to 0.6 s | 0.4 s | 0.3 to 1.8 s | 0.3 to 1.7 s |
| 4,096 x 1,024 | 16 to 22 s | 12 to 14 s | 0.3 to 0.4 s | 0.5 s | 0.4 to 2.2 s | 0.7 to 2.8 s |

Conversion costs about 0.1 microseconds a token, which is the making of Python lists that both trainers ask for. The rest is about 3 ms of CPU a rollout whatever its size: two requests, each on a new connection.
So a burst is far from the floor that its bytes set. Reading samples 32 rollouts at a time would save up to half. It was not built, since agents end minutes apart, and this work is done as each ends.

## Details of saving, as built

A snapshot has 20 s or `snapshot_limit_s`, in which it gets three tries. Those that are not async run in turn. If those of one pause, or `snapshots_at_once` of them, need over 20 s in all, saves roll for as long as that is so:
first the async snapshots, 64 or `snapshots_at_once` at a time, and then the others one by one. A lambda counts as async once it has returned an awaitable for that task.

The file is also brought up to date whenever all rollouts have finished. A job that goes back several steps must make those steps' rollouts again. Until the first checkpoint, the file is in a folder `_rollbook-start-*`,
which a job with another model or other sampling settings does not use. With verl, a step whose `actor` is gone needs no checkpoint of the ledger, and a teacher scores every sample.

A save that fails, or lacks a snapshot, is logged and tried again after 1 s, and then at doubling intervals. A timed save that would lose as many rollouts as it brings
forward, as when the engines are down, leaves the file as it is.

With TRL, each checkpoint also gets `rollbook-trl.msgpack`, with the place in the dataset and the old logprobs of a batch that spans several steps.
With verl's `colocate_async` and `keep_rollouts`, each checkpoint takes its snapshots twice.

What a job with `keep_rollouts` has left is only ended. Its rollouts' ids lack the ending `.tmp`. If it resumes one that has it, it lists it in `_rollbook-kept`, in its directory and in the one that it resumed from.
For other directories it adds empty, cancelled rollouts with `.kept-` in their ids, and an aborted checkpoint that ends in `keep-all`.

## The adapters' finer rules

A rollout is one row of TRL's batch, so it counts once in its group. If it has several samples, the row's completion holds them all, with the later prompts masked, and the
model scores each in its own context. Your own `reward_funcs` see that joined completion, and get the columns `agent_reward` and `rollout` too.

The second option keeps each prompt's group apart when rollouts have several samples, which slime's own normalisation does not. A dynamic sampling filter gets a list
of samples for each rollout. The job's reward function gets the sample that has `last_call`, alone or in a list, and all its samples get that reward.
SGLang reports the weight versions itself. slime tells this function nothing of its checkpoints, so a resumed job starts its
step's rollouts again. `--partial-rollout`, `--group-rm`, routing replay and a top-p below 1 are refused.

## Pinning in place of checking

An agent that sent no temperature passed for one at 1, though both engines then take the model's own, such as Qwen3's 0.6. Failing such a try was right, but stopped every unchanged agent.
`start` now pins the trainer's settings. A pin leaves the others to the model's files, which often have a top-p and a top-k too, so in training all seven are pinned.
`max_tokens` is not: TRL's default of 256 would have cut the replies of agents that rightly ignore it. A pin drops `logit_bias` and the like, so beside those nothing is pinned and the check remains.

## The last save that reached the archive

While the archive is away, `rollbook.json` also keeps the last save that reached it. A job that resumes from another directory's folder, or one whose checkpoint its cluster lacks, keeps its own file, and finds that if it resumes from the same folder again, unless the folder has changed.
