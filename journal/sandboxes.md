# Real sandboxes, and an agent that can be moved

## The problem

The main job commits the ledger beside sandbox snapshots, and nobody had tried one. With real memory images, the manual's own recipes failed in five ways:

| Recipe | What happened |
| --- | --- |
| A fork | The copy called as its parent, which trained on four replies that it never read |
| A restore, with OpenAI's SDK | It waited 597 s on a connection whose other end was gone |
| A rewind at once | The agent died of its dead original's 410 |
| A rewind to the old address | It waited 27 to 42 s, since neither end reset the connection |
| A resume two days later | "Certificate is not yet valid", since the image's clock had stood still |

The first four have one cause. An image keeps its URL, key and connections, and nothing told it that it was a copy.

## Telling an image who it is

| Option | Against it |
| --- | --- |
| Keep the old key, and have the cluster serve it | The cluster cannot tell a copy from its original, so it guesses. No fork is possible |
| A signal, or a port in the sandbox | A paused image takes neither, so it runs as its original first |
| A proxy outside that adds the key | Hosted platforms have no such place, and the connection to it is as dead |
| A file that the client reads again | Chosen. Every platform can write one. For QEMU it is a disk of 64 KiB |

A prototype read the file as a try began and on each tick. That left two holes, both found by argument and then given tests.

- **A snapshot between the read and the connect.** The copy would open a live connection with its parent's key. So the file is also read after connecting.
- **A platform that runs an image before a file can be written,** as those of E2B and Modal do by their manuals. After a rewind the old key gets a 410, and waiting on that is enough.
  After a fork it is still valid. So an empty file means "send nothing", and such a driver empties it for each snapshot. The original keeps its connection meanwhile, so a held reply is still a row.

A worker's keep-alive events name their call, so a stream that had one could not move: the agent would have got an error after a restore. `rollbook exec` now asks for receipts, gets no such events, and makes its own.
That removed its code for passing on a stream. It also ended the 45 s that its calls took to leave a cut-off host, since a worker knows by that header that a client can go elsewhere.
OpenAI's SDK takes a reply's id from the first event, so no event without one is safe there, and it gets comments. Codex counts only events, and gets one of a type that it has no use for (argued, and not run for 300 s).

Without a file, a dead connection is found by the kernel's count of unanswered probes and resends, which must rise between two answers from that worker on another connection.
We first thought of the time since the last acknowledgement. That is also long after a pause, and while a busy worker reads nothing (argued).
The first version forgot its count whenever a probe's connection closed, so behind anything that closes after each answer it never fired. A test showed that.

Certificates are now valid from 2000. Backdating by a month would only have moved the limit.

## When `exec` gives a receipt

Its write to loopback is acknowledged at once, whether or not the agent reads. Waiting for the agent's next request would leave each reply unconfirmed through a long tool.
So it asks the kernel, by `sock_diag`, whether the agent's socket has bytes unread. `/proc/net/tcp` has the same figure, but walks every connection of the machine.

## The protocol

The caller chooses every name, so a new job needs no record to find what a killed one left. One listing gives all states, where the prototype asked each sandbox twice a second.
A sandbox whose command has exited can be snapshotted, which spares the runner a race. `wait_until_restorable` is apart from `snapshot`, so syncs and uploads hold no reply.
We read the snapshot pages of E2B, Modal and Daytona, and ran none of them. Kubernetes has no snapshot of a pod's memory without an extension, so its driver would keep the disk alone.

## The drivers

- **The root is writable,** since agents install packages. It is an overlay whose upper layer is a file system in a sparse file, so a sandbox that fills its disk harms no other.
  The exit code overwrites four spaces in a file that is already there. Otherwise a full disk would pass for a lost sandbox, and be rewound for ever.
- **One namespace and one translator for each.** CRIU must restore the connection between the agent and its relay, and so all connections, and so their address. Every sandbox has the same one, and masquerades itself.
  The prototype needed two namespaces, and a counter in a file. Here the link's name holds the address, and the kernel refuses a second.
- **Docker's `rmi` refuses an image's last tag while a container uses it, and podman's `rmi --force` removes that container** (both by their manuals). So a restored sandbox gives its image a second tag.
- **podman asks for a million open files,** which a machine with a lower hard limit refuses. The tests ask for what they may have.
- **CRIU 3.17 and 4.1 fail on Linux 7.3,** and gVisor refused a network, in the prototype's trials. So CRIU comes from Debian's testing suite, and there is no gVisor driver.
- **debootstrap took 85 s.** Unpacking the packages without configuring them gave all the images and CRIU in about 40 s.

[The manual](../docs/reference/drivers.md#times) has the times. The example's one run with 100 mini-swe-agents had 102 exact rollouts of 102, two of them forks. Their images took 27 GB, since each process has its own LiteLLM.

## Again, with delivery by receipt

One run of each, on four cores of a busy machine.

| Run | Result |
| --- | --- |
| The example, with 100 mini-swe-agents | 102 of 102 exact. The save took 11.7 s, the resume 20.6 s, and ten deaths 7.3 s |
| `tests/sandboxes/real/fleet.py`: 100 small agents under CRIU, behind address translators, in pauses that end for each rollout | A host was killed in the first, which was refused. The next two were closed for 5.2 and 7.4 s, and left nothing unconfirmed. Ten sandboxes were killed in the last, and their held replies were no rows. The other 90 were exact in a new cluster, from 760 rows of which 48 were held |
| A QEMU machine's first reply, from the restore's return (two cores) | 1.0 to 1.2 s after each of the five recipes that failed above |

The fleet's first version seemed to hang after the host's loss. Its agents had ended: they stop at a long reply, and the stub's `--tokens` is only a median.

## A balancer that allows 60 s of silence

An SDK retries nothing once a stream has begun, so a worker puts off the first keep-alive until 585 s. Behind such a balancer, a reply of 230 s cost all three tries.

| Option | Against it |
| --- | --- |
| Begin every proxied stream at 30 s | Behind nginx or HAProxy, which need none, a host's loss would then kill every agent whose stream was that old |
| A setting | Nobody learns of it until agents die |
| Begin at 30 s under the `public_url`, and for a proxied retry | Chosen. An unknown balancer costs one retry, which adopts its generation |

The agents' port shares the worker's own route objects, so a new route for agents needs no second entry.
