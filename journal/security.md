# Closed doors

Agents run model-written code beside the cluster. Reading our own ports as such code would find them showed that etcd
took any request from anyone, and that the greeting between processes was a constant: it could be replayed, and the
listener proved nothing. Figures are from a 32-core machine that other work kept fully busy.

## Between hosts

| Option | Verdict (all argued) |
| --- | --- |
| **One certificate for all hosts, from a CA of the cluster's own** | The same files go everywhere, as the token already does |
| A certificate for each host | Buys nothing while every host has the token and may write anything to etcd |
| Keys derived from the token | No files, but any rollout's key would let its holder guess at the CA's key, and clients could not be given a stable CA when the token changes |
| etcd's passwords | No encryption, and nothing for its peer port |

Under `rollbook up`, etcd has mutual TLS too, because loopback is where the agents are. Workers and keepers there skip
TLS, which costs about 1.4 ms of 15 a call (measured), and answer each other's fresh challenge. That is enough against a
process that can connect, or can take a port while its owner restarts, and cannot read others' packets. The caller sends
no request until the listener has proved itself, which adds one round trip to a connection.

The SQLite broker needed no change. Its socket is a file of mode 0700: another user got `EACCES` even with the directory
open (measured). Whoever can open the socket can also open the database and the token, so a password would add nothing.

## Failover

A refused connection is how a dead process is told from a slow one, and connecting has a deadline of 1 s. The handshake
is outside that deadline, so a frozen or busy peer looks as it did without TLS.

The longest added wait of a call, in seconds, in the fault matrix with etcd and the gate open. Both sides ran at the same
time, from copies of the source with TLS forced on or off.

| Fault | First try, one seed: no TLS | TLS | With shared watches, three seeds: no TLS | TLS |
| --- | --- | --- | --- | --- |
| `kill-host` | 0.35 | 0.50 | 0.27 to 0.37 | 0.32 to 0.34 |
| `kill-keeper` | 0.43 | 0.55 | 0.33 to 0.38 | 0.28 to 0.33 |
| `freeze-host` | 1.02 | 1.22 | 0.92 to 0.98 | 0.96 to 0.98 |

We had guessed that TLS would cost a failover nothing, since connections are kept. But each wait on etcd opened two
watches, each a new connection, and a handshake took 4.5 ms at the client and 3.7 ms at the server (measured in memory,
OpenSSL 3.0). A failover is several changes in a row, in every process. A watch now serves every wait for a few seconds.
The first try is one run on a noisy machine, so it only suggests how much that saved.

## To clients

Delivery is judged by comparing the kernel's count of acknowledged bytes with where the reply ends
([what TCP shows](what-tcp-shows.md)), so we must know the ciphertext's length and send it ourselves.

| Option | Verdict |
| --- | --- |
| The event loop's TLS (argued) | Gives neither the ciphertext nor its last three bytes, and always ends with an alert |
| Kernel TLS (argued) | Needs a kernel module and an OpenSSL built for it, and the count is still of ciphertext that we never see |
| A proxy in front (argued) | Then the proxy is the client that we judge |
| **`ssl.MemoryBIO` between the socket and aiohttp** | 140 lines. About 0.2 ms a call on a kept connection, which is within the noise, and 8 ms on a new one (measured) |

TLS has three ways to mislead that plain TCP lacks:

- **A client can leave with an alert and no FIN**, as asyncio's do. Its kernel then goes on acknowledging. So the probe
  before a reply also reads what is waiting in the socket. A goodbye that is still on the wire at that moment is missed,
  as a half-close is, and that reply counts as delivered.
- **Our own closing alert** would lie unread behind a reply, and a close with unread bytes is a reset. It would also come
  before a stream's trailer. None is sent after a reply, which HTTP frames anyway.
- **Session tickets** would lie unread too, so there are none.

Taking out either of the first two measures fails a test. The cluster tests of calls, checkpoints, faults, repeats and
restores (151 of them) were also run once with TLS everywhere, and passed.

## What the tests found

- **The token in a log.** aiohttp logs the line that it cannot parse. A token with a stray carriage return, as from a
  file with Windows line ends, went into `node.log`. Only the kind of error is logged now.
- **A first start that hung**, once, in the fault matrix. While etcd waits to join, its supervisor answers on its port.
  A connection that was in its handshake when the supervisor stopped listening lived on, was kept alive, and answered
  "waiting to join" for ever. The stand-in now closes each connection after one answer.

Reading found three more: `up` printed upstream URLs with their passwords, so did a configuration error, and a model
server's 401 could quote our API key to an agent.

## What keeps secrets and rollouts apart

- A rollout's key gets 401 from every other rollout and every control request, `/metrics` included. Only `/readyz`, `/healthz` and the
  [status page's files](../docs/operations/status.md#the-token) are open.
- Parents, retries and replays are looked up inside one rollout, so an agent learns nothing of another's replies.
- None of a client's headers, and nothing of its URL, goes to a model server.
- Secrets come from the TOML file or [the environment](../docs/reference/configuration.md#environment), and never from an option. So put an upstream URL that has a password in the file.
- Logs and errors hold no secret, but a model server's key of under 8 characters is not [masked](../docs/operations/monitoring.md#logs).
- Data, logs and what `init` writes are readable only by their owner. A host refuses to start if every user can read its
  TOML file or key. A file from `rollbook export` follows your umask.
- A worker reaches its own host's keepers through a Unix socket, without TLS. Both ends must run as the same user and know the token.
- Nothing from a socket or a disk is unpickled.
