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
