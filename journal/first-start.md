# A first start with many workers

Twice on [separate machines](separate-machines.md), etcd was never founded. Until its member may start, a host's supervisor stands in for it and
tells the other two whether its disk is blank. It did that on etcd's client port, where every keeper and worker was retrying, and it paid a TLS
handshake in Python for each. Our first answer was that a process rests once it has been told to wait. That failed at 192 workers, since
a swamped supervisor tells nobody anything.

`rollbook up --hosts 3 --workers 64 --control etcd` under `taskset` on 4 cores reproduces it. Other work shared those cores, and the processes'
imports alone took about 25 s. Each row is one run.

| | All three members vote | Ready |
| --- | --- | --- |
| Before | Not in 150 s | |
| The first three changes below (`25f5f1d`) | 46 s | 81 s |
| And the fourth (`71a4b34`) | 37 s | 43 s |

1. **The stand-in is on the peer port.** Only the other members use that, so its load does not grow with the cluster. The kernel refuses the clients.
2. **A new worker waits for its keeper.** It used to read the control store whenever its keeper had not booted, which is just when the store
   is not there. The keeper now answers with what it is waiting for. A worker whose keeper is silent for 3 s still reads, so that it can
   serve through another host. Only a process whose own request failed searches the other hosts for members.
3. **Retries and hedges wait a tenth of the outage so far**, from 50 ms to 1 s, with jitter, whatever the failure. We did not double the wait at each failure,
   because a keeper's shards fail together, and an election of half a second would leave them all at the longest wait.
4. **Joining reads nothing.** We had thought that the first three removed the crowd. But each worker read the run before asking to join, and
   192 hedged reads over new connections left etcd unable to answer the keepers. Workers joined 32 s after it was whole, and now do in 5 s.
   The serial that a worker has heard serves as well: with a stale one the keeper declines, and news soon follows.

With many keepers too, the hedges themselves [kept etcd from answering](bugs/a-first-start-hangs-on-few-cores.md), so they now follow its latency.

We did not hold the workers back in the supervisor. Their ports would be closed, so `/healthz` could not say what the host is waiting for.

On 16 VMs with 64 workers each, a first start then took 16 s.
