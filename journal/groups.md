# Groups, staleness and exactly once

**The problem.** From the trainer's guide, an asynchronous GRPO loop took 214 lines. On `Runner` it took 48 with toy weights, and it dropped stale groups in silence and kept its own list of groups in flight.

## What a resume asks for

| Option | Why not |
| --- | --- |
| A position in `tasks`, and the groups in flight before it | It is small, but a dataset that is shuffled anew or filtered repeats and skips tasks with no sign |
| The same, with the tasks in flight stored whole | A task that stops the job cannot be taken out of the dataset |
| The consumed keys, in `rollbook.json` | That file may be deleted, or fall back on an earlier save. Both were built to cost only time |
| **The consumed keys, in a file of their own** | Chosen. It grows with the run, and is written whole at each `save` |

A group counts as consumed when it is given. Counting it at the next `set_weights` would suit a save inside a step, but a loop that filters groups or saves its own buffer would get them twice.

## Pacing

With `B` groups to a step, at most `(max_lag + 1) × B` may have been started and not taken in an earlier step. The call has no need of `B`, so it is learned from the last step and saved.

For the first step, growing from one group as the trainer asks would waste nothing, but under `max_lag=0` it runs the groups one after another. The engines have nothing else to do then, so all of `in_flight` start, and `per_step` is there for those who mind.

Pacing cannot stop one slow group from being late. Waiting for every group at its limit would, but one hung tool then stops training. Running it again without waiting never trains on a task that is slower than `max_lag` steps.
So it runs again, and is waited for the second time. All of it runs again, since keeping its quick members would favour short rollouts.

## `publish`

The version is set after `load` has returned, so a load that fails leaves the old label. The servers stay paused then, since nobody knows which weights they have.

## Measured

Once each, with the stub, one worker and agents of one call, all on two busy cores:

| Rollouts, in groups of 8 | Until all have a reply | `save` | `restore` | Finishing and reading all groups |
| --- | --- | --- | --- | --- |
| 64 | 1.4 s | 0.20 s | 0.12 s | 1.0 s |
| 4,000 | 38 s | 2.3 s | 1.3 s | 54 s |

`examples/trainers/grpo.py` trained SmolLM2-135M-Instruct on vLLM 0.36 for six steps through three kills, with each prompt once. The server ran on a CPU, with `VLLM_RELOAD_MODE=layerwise`.

CI now takes two of its steps through two kills, on the vLLM that it starts anyway, in about 70 s of CPU. That the loop ended would not show that the server got the weights.
So the server must then score a text within 0.001 of the trainer's last weights, and otherwise than before.

## A limit on a sample's length

A reply may have the room that its prompt leaves. In chat mode only the engine can count that prompt.

| Option | |
| --- | --- |
| Go by the request's bytes | A guess: templates and images add tokens |
| Draw, and draw again if it is too long | That favours short replies |
| `/tokenize` | It renders otherwise than the chat endpoint in places, and a router may lack it |
| **Draw one token first** | Chosen. It is exact, and the engine then has the prompt cached. It doubles such a rollout's requests, unless the model's context is no longer than the limit |
