# Several models, and a rollout's own settings

## The problem

A cluster had one pool of servers, one set of pins and one weight version. With a judge's server in the list, the judge answered 13 of 20 policy calls,
and their spans said `policy`. A user simulator became a trained sample with the policy's reward. Validation could not have its own temperature, an adapter
named by its step got a 404 after the swap, and a budget meant polling and killing the sandbox.

## Choices

**One `Upstreams` for each model, picked before the call arrives.** Pools, health checks and token-in caches needed no change. They share the worker's scheduler.

**A call stores `Source(name, trained)`, or nothing for the default model.** Two plain fields would add the word `default` to every stored call of every run.
It is fixed at arrival, so an archive gives the same samples in a cluster with other tables.

**Another model's parent gives an empty basis.** No basis at all was the first thought. But that means "no parent", so the row would hold the whole
history again and `previous_response_id` would repeat it. An empty one shares the messages and no tokens, and token-in mode renders afresh.

**An untrained call still passes through the sample builder,** if a trained one descends from it. Its row has the images that came in that turn.

**The only trained model's weights stay in the run's old fields.** Keying everything by name loses the policy's version on the day that a judge is added, or
when an archive goes to a cluster with no tables. Giving the old fields to whichever model is trained mislabels a run whose trained model changes. So named models
have entries as well, and only a model with no entry inherits.

**An alias stands for the table's name.** `aliases = ["gpt-5"]` exists because an agent insists on that name, and no server has it. `"*"` passes the agent's name on, as
a cluster with no tables does.

**`served_as` is read for each request to a server,** in the same step as the weight version. Pins are applied once, and a call that waits out a pause gets its
request ready before the gate opens: it would ask for the adapter that the pause has just unloaded. Such a call gives up that head start. One that goes on
after an abort asks for the new name, and one that is refused under an old name tries the new.

**Settings have no date of their own.** `Started` follows `Began`, and never changes, so a checkpoint has the settings just when it has the rollout. A rewind to
before the start keeps them, or a validation rollout would come back as training data.

**A budget is counted, not stored.** Restores, rewinds and archives then need no rule for it. A reply that is being sent counts: an agent can ask again
before the shard hears of the delivery, and a sequential agent would otherwise get one call more, at random. A long rollout's index keeps an upper bound
on its tokens, so the calls are walked only near the limit.

**A refused request keeps its proofs.** It makes no call, but it is often all that shows the agent to have used its last reply, since an agent that is refused
does not exit cleanly and so gives no `"latest"`. Without that, every truncated episode lost its last turn.

**An untrained model needs no token ids.** With a mock of a hosted API as the judge, a call got 502 `no_token_ids`, or a 400 if the mock refused unknown fields.

| Option | |
| --- | --- |
| A key in the table | The default would still fail |
| Never ask an untrained model for ids | A judge on vLLM would lose its saved tokens, its cache salt and prompts of ids |
| Probe each server first | A paid request, which every judge would get |
| **Ask as usual, and take an answer without ids. After a refusal, ask without the engines' fields** | No reply is generated twice. A strict server refuses each worker's requests once a minute, and a request that is itself bad is sent twice |

**`"latest"` is refused if it would pass over the policy's last reply.** A judge that gets the transcript as one user message proves nothing, so each episode lost its
final answer with a 200. The ledger cannot tell whether the agent used that reply (see below), so it says so and names it. A recipe that then passes null trains on what it did before.

## What failed

**Making `"latest"` skip untrained calls.** With a user simulator the last reply is the simulator's, so it seemed helpful to ack the policy's last instead.
The simulator's oracle refused it within 200 seeds, as an ack that nobody gave. It was right: an agent may give up on a reply, ask the judge and exit cleanly.
The guide says to pass the id.

**Looking a model's weights up at each use.** A call reads the version and the adapter's name several times, which cost every run 113 bytecodes a call.
They are now looked up when the run's record changes.

## What it costs

| | |
| --- | --- |
| A chat call with one model and no `start`, by the ruler, summed over these changes | About 170 more bytecodes of 22,000 in the worker, and 50 of 26,000 in the keepers |
| One `start`, and 4,000 at once from one client | 6 ms, and 8.2 s |
| A rollout's 1,000th call with no budget, `max_calls` and `max_tokens` | 16.3, 15.9 and 17.9 ms |
| A refusal at that length | 5.0 ms |

The times are from one run of `journal/experiments/settings.py`, on a machine with more work than cores, so the differences between budgets are within its noise.

On vLLM 0.36 with two random adapters, a call that was queued in a pause got the adapter that was loaded in it, though the old one had been unloaded.
In token-in mode, one sample spanned both adapters, and the turn after two other models' turns was rendered afresh. Adapters were not tried on SGLang.

## Finer rules of tables and of a rollout's settings

- An untrained model may be any Chat Completions API, such as a hosted one with its `api_key`. If that gives no token ids, its rows have no tokens, and a lost generation starts again.
  Its [health](../docs/reference/engines.md#health) is checked like any server's, by `GET /v1/models` and at times a request for one token.
- A name that picks no table gets 404 `model_not_found`, and makes no call. Without tables, one model, `default`, takes every name.
- Rows and samples have `served_by`. A history may pass from one model to another, and its sample then splits as `model_changed`.
- One model's outage fails only its calls. Adding a model takes a restart. Set the weights again if you rename a table or change its `train`.
- `/v1/weights`, `/v1/engines`, and their Python calls and commands take `model`, a table's name. Left out, it is the only trained model, or else gets 400.
- A checkpoint has `model_versions`, by name, and a restore brings all back. Its `weight_version` is the only trained model's, or null.

- The rollout is live from then on, so checkpoints list it. One that starts in a pause or a roll belongs to the next checkpoint.
- A repeat is harmless. Other settings, or a rollout that has called, get 409 `already_started`.
- The settings last through checkpoints, rewinds and archives. If you restore a checkpoint that does not list the rollout, start it again.
- Past the budget, a new call gets 400 `budget_spent` and makes no row. A judge, a replay and the retry of an admitted call are still served.
  The refused request proves the replies that it sends back. End the rollout as usual.
- A restore or a rewind gives back what the discarded replies had spent.
