# One deadline, and the order of a rollout's requests

Figures are single runs on a 32-core virtual machine that others kept at a load of about 20.

## The problem

Tests from outside broke the 30 s bound in two ways, and showed a worker reordering one rollout's tries.

| Test | Before | After |
| --- | --- | --- |
| A 27 s pause, in which one of two model servers goes silent | 25 of 40 calls reached the model after 32.0 s | None. The longest wait was 27.0 s |
| A worker 5 s behind, and a 27.5 s pause | 20 of 20 calls got their 503 after 30.2 s or more | All got it at 20.0 s |
| A busy worker that has a whole first try, and gets its retry 0.3 s later | 20 of 20 first tries were served | None |

Each stage had a limit of its own. The clock began when the handler did, and stopped at the gate, before a connection that could take 5 s.
And retries were parsed first, so that they could call off their earlier tries, even when that try was in the same queue.

## When a request reached the host

| Option | Result |
| --- | --- |
| The handler's start | It misses the accept queue and the socket's buffer, which is where a busy worker's requests wait |
| `tcpi_last_data_recv`, read in the handler | Right for a small request. Reading a large one lets more of it in, which resets the count |
| `SO_TIMESTAMP` | Not built. It is exact, but on the wall clock, and the event loop does not pass it on |
| The first byte | Not built. An upload may take a minute, and would use up its own deadline |
| **`tcpi_last_data_recv` before each read, added up** | It counts the time for which the worker kept the request waiting, and not the sender's own |

Only a buffered protocol is called before a read, so one sits between the transport and aiohttp. The kernel counts in ticks of up to 10 ms.
Requests that are pipelined on one connection get the time of the latest read.

## The last two seconds

A call that has waited through the longest pause has 1.5 s left. A shorter limit on connecting does not help it, since its connection was made
during the pause, and since a frozen process's kernel goes on making them. Sending the call to two servers and keeping the first reply would favour
short replies. So such a call asks its server for `/v1/models` as well, and leaves 0.4 s before its deadline if it has heard nothing at all.
With one of two servers frozen, or silenced, 0.2 s before the end of a 27.9 s pause, all 40 calls were served, and its 20 reached the other after 29.1 s.

A call that is too far behind to outlast the pause's limit could be refused at once, but most pauses are short, and it would be served. It could be
left until its deadline, but then its 503 is late. We first refused it at 20 s, like a request that is still waiting to be parsed. That lost every call that was
1.5 s behind as a pause of 20 s began. A run of 40,000 rollouts with one slow host had 1,272 `worker_busy` late in such pauses, which we take to be these. So it now waits until its deadline.

## Order

Parsing a rollout's requests in order would let one stalled upload hold up the rest. So they are parsed in any order, retries first as before,
and each then waits for those that reached the host before it. Three cases needed more than a queue:

- **A first try in the accept queue, and its retry on an open connection.** The retry is read some turns of the loop sooner. So a request waits until
  the connections that were accepted with it have reached their handlers. That covers 1,024 of them, which is as many as one turn accepts.
- **A first try that is larger than the socket's buffer.** It counts as earlier while its bytes are waiting for the worker, or were in the last 0.1 s.
- **A shard that is out of reach.** Each arrival is sent again on its own timer. Waiting for every earlier answer would limit a rollout to one
  call for each round trip, so a request waits only for equal ones with another retry count or the same key.

Tries that go to different workers cannot be ordered here. [The shard's rules](overtaking.md) cover those.

## Cost

The new timers and queues take 36 µs a call, timed alone in a loop. The whole front, with no ledger, took 0.89 to 1.31 ms of CPU a call
against 0.82 to 1.11 ms before, in five runs each, which is too noisy to say more.

## Wrong guess

That a request of 1 MB would test the second case. The loop read all of it in one turn, and the test passed with the rule undone.

## The rules in full

A call has 29.5 s from reaching the host to being sent to a model server. The clock starts when the kernel got the request's last byte, so a slow upload does not count.
If the worker was slow to accept or read the connection, it starts when that byte would have come otherwise. Parsing, the ledger, a pause and connecting all come out of that one
allowance, which leaves room for the longest pause and one dead server.

A pause may take 28 s of those 29.5. So a call that first waited over 1.5 s for a busy worker may not outlast the pause. If the gate is still closed 20 s after such a call
reached the host, it gets 503 `worker_busy` at once, so that its retry starts sooner.
