# A relay for agents that cannot be changed

## The problem

Six real coding agents had a connection dropped under them. Five asked again with no idempotency key and no higher retry count. A worker cannot tell such a retry from
a second sample, so a reply that was sent and lost stays a row, and is generated again. Each agent also knows one URL, so it dies with that host, or waits ten minutes
for a silent one. `HttpClient` solves both, but only inside a Python program that takes an HTTP client.

## Options

| Option | Why not, or why |
| --- | --- |
| Guess at the worker which equal requests are retries | [Done as far as it goes](keyless-retries.md). The worker does not see what became of the agent's own socket |
| One DNS name for all hosts | It stays, but adds no key, and does nothing about a silent host |
| nginx or HAProxy in the sandbox | Neither can give an agent's second request the key of its first |
| A relay built on `HttpClient` | One implementation of failover, but it needs Python 3.11 and packages in every task's image |
| A relay in one file of standard-library Python | **Chosen.** Task images have old Pythons and often no network. The price is a second implementation of failover |

A prototype of 237 lines showed the gain. In best of 8 with a tenth of the tries faulty, 480 samples had 11 unseen rows and 44 shared replies without it, and none with it.

## What the prototype got wrong

**It reported which replies the agent had read**, by asking the kernel whether the agent's receive queue was empty. That is false as a proof: when a task was cancelled within 3 ms
of its reply, the queue was empty for 79 of 178 replies that the program never got, and for 6 of 6 dropped streams. gVisor prints every queue as empty. So the relay sends no
receipts, and proofs come from the agent's own requests and the trainer's word.

**It was the agent's parent.** A parent must forward each signal, cannot forward SIGKILL or SIGSTOP, and must imitate a death by signal. Now the command forks the relay and
becomes the agent, so there is nothing to forward. The relay blocks signals, since an agent may make calls as it stops, and exits within 0.25 s of its parent.

## Other decisions

- **A proxy hides a client that leaves**, which is what the ledger most needs to see. So every wait of the relay also watches the agent's socket, during an upload too, and a try that ends with no reply closes its connection.
  What remains is the time between the relay's read and the agent's. Such a reply is a row, and has no proof.
- **A key is reused only for equal bytes whose earlier try got no reply**, or was reset unread, or whose agent counted a retry. A key made from the body alone would give all of best of 8 one reply.
- **Keep-alive events are passed on**, or agents time out in a pause. Anthropic's `ping` names no call, so another worker's stream can follow it. OpenAI's events carry the call's id, so after one the relay breaks the stream and leaves the retry to the agent.
- **A silent worker is left only if another answers between two failed probes.** Otherwise a snapshot that stops the sandbox's network would throw away a generation.

## Cost

`python -m tests.agent.measure_exec` alternates 200 direct and 200 relayed calls of 128 KB. These are medians of one run each, on a busy machine.

| Python | Workers | Direct | Relayed | The relay's CPU for a call | Private memory | Resident |
| --- | --- | --- | --- | --- | --- | --- |
| 3.6 | HTTP | 13.1 ms | 14.8 ms | 1.6 ms | 7.2 MiB | 11.6 MiB |
| 3.6 | HTTPS | 12.1 ms | 13.8 ms | 1.6 ms | 7.4 MiB | 14.8 MiB |
| 3.11 | HTTP | 9.7 ms | 10.2 ms | 0.9 ms | 8.7 MiB | 13.5 MiB |
| 3.11 | HTTPS | 11.6 ms | 12.5 ms | 1.2 ms | 9.0 MiB | 16.9 MiB |
| 3.13 | HTTP | 11.8 ms | 12.9 ms | 1.1 ms | 8.7 MiB | 13.9 MiB |
| 3.13 | HTTPS | 12.0 ms | 12.8 ms | 1.3 ms | 9.0 MiB | 17.3 MiB |

It has not been run under gVisor, or through a real memory image.

## The relay's finer rules

Signals, input, output and the exit code are the agent's own. If the agent cannot start, the code is 126 or 127, as in a shell, or 2 for a bad variable. It gets 503 `no_worker` if no worker answers for 30 s, and 502 `untrusted_worker` if `ROLLBOOK_CA` does not vouch for one.

The relay keys requests and leaves dead or silent workers as the HTTP client does, but sends no receipts. When the agent closes a connection, that call is abandoned, and the same bytes sent again count as its retry.
A stream in OpenAI's dialects that has had a keep-alive event cannot move to another worker. It breaks, and the agent's retry moves.
