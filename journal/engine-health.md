# Watching the model servers

Figures are single runs on a 32-core virtual machine that others kept at a load of about 20.

## The problem

Only a failed connection marked a server as one to avoid. With one of two servers frozen, 12 of 20 agents used up their three tries while the other
was idle. With every server dead, the page said "All is well". Now 20 of 20 are served, and the status names the server.

## What counts as evidence

Replies are not streamed, so a long generation and a hang look the same from a call.

| Option | Result |
| --- | --- |
| A time limit on a generation | Not built. It trains on short replies only |
| Send a slow call to a second server too | Not built, for the same reason |
| Start every retry at the next server | Not enough. It costs the prefix cache at each blip, and a waiting call still waits for the SDK's 600 s. It is kept for the second retry, as a last resort |
| `/health` | vLLM's only says whether the engine has raised an error |
| A request for one token | It queues behind the calls of a full server, which then looks hung. It is kept for servers with nothing better, along with their token counts |
| **`/health_generate`** | It does not queue. SGLang 1.0.1 and vLLM 0.36 have it, and vLLM 0.32 does not |

SGLang marks itself unhealthy when `/health_generate` fails, as it would in a pause, and `/ready` then fails too. So `/ready` is asked first, and
is believed only at the start of an examination. Both were read in its source, and not run.

## Who asks

If each of 1,024 workers asked once a second, a server would get more questions than calls. Asking less often in a larger cluster would make it
slower to find a hang. A verdict in the run's record would need the control store, and a write for each change.

So the roster's first worker asks, and every worker reports to it, at most about 200 times a second in all. The reports say when each server last gave a
reply, so a busy server is asked nothing, and a reply to any worker outweighs the watcher's own failure to reach it. With 64 and with 1,024
simulated workers, a quiet server got at most one ping a second and one examination in 2 s.

## Against a real engine

vLLM 0.32 on a CPU, with `--max-num-seqs 1`, and the stub as the second server:

| Fault | Verdict | The waiting call |
| --- | --- | --- |
| None. One generation keeps it full for 40 s | `ok` throughout | Stayed |
| `/pause?mode=keep` for 35 s | `paused` after 3.4 s | Stayed, and finished after `/resume` |
| Its engine process is stopped, and its HTTP server lives | `hung` after 6.5 s | Moved after 57 s, since the paused call had just counted as a generation of 36 s |
| Its HTTP server is stopped | `hung` after 3.3 s | Moved after 10.9 s |

It was `ok` again within 1.0 s of each thaw.

## What failed

At first any server that had generated in the last 10 s counted as a place to go. In a simulated update of all the servers, the one that was examined
last was then proof that the others had hung. It must now have generated after they stopped.

## What is still wrong

- Any restart favours short replies, since those had finished before the hang. `restarts` shows where that happened.
- A hang of one data-parallel rank, or of one server behind a router, is hidden by the replies of the rest.
- If only the watcher cannot reach a server, and that server gives no reply for 10 s, its calls are moved needlessly.
- A server that only some workers cannot reach is avoided by those, after 5 s for a new connection or 20 s for an open one. The status does not say so.

## How a server is examined

A server that answers but shows no progress may only be full. So its calls wait for 1.5 times the longest recent generation, within those bounds, unless its own health check has failed.

A server gets its rollouts back within a few seconds of recovering. If no server is well, each rollout tries its usual one first. Workers learn a
verdict within a second, or within 5 s when there are 1,000 of them.

A call that is moved loses what it has not saved, and long generations are the likeliest
to be hit. So calls move only to a server that has been well for 10 s and has generated since the other stopped. A slow call alone never counts against
its server, since a long generation is as silent as a hang. A call that has been moved is not moved again for a minute, and for longer after each further move.

A server that has calls gets `GET /metrics` every 30 s. If one of vLLM's ranks counts no tokens while another does, it is asked for a token. It is hung if it gives none in about 30 s, and another still works.
Otherwise a server that gives replies is asked nothing. One that has been quiet for a second gets `GET /v1/models`. If it has kept calls waiting for 2 s
with no reply to any worker, or for 30 s if it is the only server, the watcher *examines* it in these steps. During a checkpoint's pause it asks for no token, and goes by the first step and the token counts in `/metrics`.

1. `/is_paused` and `/is_sleeping` (vLLM) or `/ready` (SGLang) say whether it is paused.
2. `/health_generate` (SGLang, and vLLM 0.36) says whether it generates, without queueing behind calls.
3. A server without that route is asked for one token, with `"user": "rollbook-health"`. A full server queues this request, so a rise of the token
   counts in its `/metrics` passes too. Leave those on in vLLM 0.32: without them, a full server that finishes no call for 20 s looks hung.

A worker also puts questions to a server, such as `/tokenize` and `/detokenize`. One goes to another server as soon as its own is `hung`, or after 30 s. A question that needs a token
generated moves as a call does, and may take `update_patience_s` longer. Once unanswered ones add up to `update_patience_s`, the call gets a 503.

Two rules apply without waiting for the watcher. A call that has less than 20 s left of its 30 s first checks that its server answers, so that
it can still go to another in time. And a request whose `x-stainless-retry-count` is 2 or more starts at its rollout's second server, in case the first
has a fault that it does not show.

Once that has answered, no worker sends a new generation to a server that is not listed. Generations that are under way on a removed server finish there, so
wait for them before you stop it. Otherwise they go on from their saved tokens on another server, as they also do if the removed one fails two examinations in a row, 15 s apart.

## The states and their timings

| State | The server | New calls | Calls that wait on it |
| --- | --- | --- | --- |
| `ok` | Answers, and generates when it has work. It is `unknown` until it has been asked | Go to it | Stay, however long they take |
| `paused` | Says that it is paused or asleep. Or no server generates, and the trainer has just set a weight version. After `update_patience_s` it counts as hung | Go to it | Stay |
| `hung` | Has answered nothing for 3 s | Go elsewhere | Move after 10 s |
| `hung` | Answers, but has not shown within 4 s that it generates | Go elsewhere | Move after 20 to 120 s, by the length of recent generations |
| `hung` | Is a vLLM with a data parallel rank that has stopped | Go elsewhere | Move after about 1 to 2 minutes, those of its sound ranks too |
| `unreachable` | Refuses connections, or its name does not resolve | Go elsewhere | Stay, since it may be finishing them before it stops |
| `failing` | Answers `GET /v1/models` with a 401, or with a 5xx as a proxy with nothing behind it does. Or it [has another model](../docs/reference/engines.md#servers-that-are-refused) | Go elsewhere | Stay |

A call that is moved loses what it has not [saved](../docs/reference/saved-tokens.md), so it moves only to a server that has been well for 10 s, and at most once a minute. A slow call alone never counts against its server.
A server gets its rollouts back within a few seconds of recovering. If no server is well, each rollout tries its usual one first.
