# Clients whose machines are paused

**Decision:** the worker, and not its kernel, decides that a call's silent client has left, and never while a checkpoint is open. Whatever ends a connection is repeated until the client has it.

## The problem

A snapshot may pause a whole virtual machine. Its kernel then answers nothing, and misses what it is sent. Ours dropped a connection after 30 probes or one of three timeouts,
with one reset or none. So a client that stayed [lost its row](bugs/paused-sandboxes-lose-their-calls.md), and [then waited](bugs/a-refused-checkpoint-hangs-paused-agents.md) for its SDK's 10 minutes.

## Who ends a connection

| Option | Verdict |
| --- | --- |
| Derive each kernel timeout from the pause or roll (argued) | A snapshot can outlast a refused checkpoint, and the kernel's ending is still silent |
| Never end a silent call (argued) | A sandbox that is gone would keep its generation and its rollout's open call |
| **The kernel bears 16 minutes, or that beyond an open checkpoint's limit. The worker closes after 30 s of silence outside a checkpoint** | A close is a FIN, which the kernel repeats, even once the worker is dead |

## Repeating a reset

A send that is given up must end in a reset, or its bytes could arrive in a later pause.

| Option | Verdict |
| --- | --- |
| Keep held replies after a refusal until the trainer's `commit` (argued) | Every call would stall for it, and a limit or a lapse still lets replies go |
| A raw socket (argued) | It needs a privilege that workers lack |
| **Connect between the same two ports each second** | The client's kernel answers with an acknowledgement, and ours answers that with a reset. A stateful firewall or an address translator does not let that in |
| **For 30 s after a failed checkpoint, and 2 s after a lapse, send one byte, and the rest once that is acknowledged** | One byte may arrive at any time, so it needs no reset. The call is `abandoned` and not `in_doubt`. Always doing so would add a delayed acknowledgement to every call |

## What we had wrong

We left the cap of a second on a connection after its call. The kernel then gave up on a later answer in 14 s, and a model testing from outside hung a count of tokens so. The cap now ends with the call, and counts are watched like calls.

## What it costs

- Three system calls for each call, and one each second while it is open.
- A client that has vanished for good is sent a packet each second for 16 minutes. In a checkpoint, its call goes on until the reply is ready.
- For 30 s after a failed checkpoint, or until the next begins, a reply takes one more round trip, and up to the 40 ms for which Linux delays an acknowledgement.

## What remains

- Before Linux 6.15 the gaps between retransmissions cannot be capped, and double up to 120 s. A client that was sent a keep-alive event or a FIN while paused may wait as long again as it was paused.
- A worker that is killed within 3 s of sending to a paused client resets once.
- A proxy that ends the connection drops a paused client with one reset. If it bore the silence, the worker would take a vanished client to have stayed.
- A stateful firewall or an address translator passes on no repeated reset. Behind one, a client that is cut off during a send, with no failed checkpoint or lapse, still waits.

## Measured

Each is one run of about 60 calls, half of them streams, whose packets were dropped. No real virtual machine was tried.

| The clients were silent | Translator | Still waiting 15 s after they were back |
| --- | --- | --- |
| 110 s, in a hold that allowed it | Yes | 0. All 59 were `held` rows |
| 70 s, across an abort, a pause's limit or a lapse | Yes | 0 in each. All had an error within 1 s |
| 70 s, with no checkpoint | No | 0 |
| The same | Yes | 7, whose replies were being sent |
