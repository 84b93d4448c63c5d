# A simulator of our own, with one event loop for each process

## The problem

The races that break a checkpoint need two or three things to coincide within milliseconds: a client leaves as its
reply is released, a leader is deposed between two fsyncs. A drill on real processes meets a few hundred faults an hour
and cannot repeat one. We wanted a million runs, each repeatable from a number, of the same code that serves calls.

## Options

| option | for | against |
| --- | --- | --- |
| A model in TLA+ or similar | Exhaustive at small sizes. | It checks the design and not the code. Argued only. |
| Drive only `core/`, with no coroutines | Fastest. | Elections, the coordinator and the send path are in `protocol/`. Three of the first four bugs found were there. |
| One virtual-time asyncio loop for everything (`looptime`) | A kept library. | One loop has one clock, and cannot freeze or drop one process's callbacks. Argued only. |
| **A small loop for each process, on one scheduler** | Freezing is not running a loop, crashing is dropping it, and each has its own clock rate. | About 150 lines that lean on `asyncio._set_running_loop`. |

The last was chosen. The protocol needed no hook for it, since it takes time from the running loop and randomness from a
`Random` that is passed in. It keeps asyncio's own `Task` and `Future`, so cancellation behaves as in production.

Measured: a seed averages 12.5 virtual seconds, 12,700 callbacks and 55 requests, and took 0.11 to 0.21 CPU s on a shared
machine, depending on its load.

## Choices inside it

- **Each seed turns on a few faults**, not all of them. With everything on, the cluster is mostly down and little is
  tested. This was taken from the swarm-testing literature and not measured here.
- **Half the faults lie in wait for a step**, and strike a few callbacks after it. Callbacks take no virtual time, so a
  fault at a random time can never fall between two callbacks of one instant.
- **Half the faulty seeds quarter the slow timeouts.** Dropping a voter takes 5 s of silence, which a short run seldom
  had. Voter drops went from 0.13 a seed (320 seeds) to 0.46 (12,000 seeds). Safety is meant to rest on no timeout, so
  this tests that too.
- **Disk damage is rationed.** Two old disks cannot be told from a short log, so a wrong answer there would prove
  nothing. Most seeds allow one bad disk until it has caught up. The disaster seeds go further with damage that shows,
  and they found the worst bug.
- **Bugs are planted by rewriting one expression of a function's source.** A wrapper could not reach the middle of a
  function, and a flag in the protocol would be a hook that ships.

## Wrong guesses

- The oracle first took "admitted" to mean "reached the model", and reported calls that entered an open gate, waited
  for the ledger, and reached the model just after `prepare` had answered. Their requests predate the snapshot, so they
  are rightly held. Admission is now judged by when the request reached the worker.
- It first excused any rollout with a doubtful call once any trainer had used `on_doubt=cancel`. That hid a real bug,
  which showed in 1 seed of 400 as soon as the excuse required the rollout to be named in `doubted`.
- Agents first went on for ever, so every reply was soon quoted and few doubts lasted until a seal. They now end their
  episodes.
- Ignoring a worker lost in a pause broke no row, because the shards fence it anyway. Only a direct check of that promise
  catches the planted bug.
- One planted bug seemed caught when it had only confused the oracle's record of when a reply was ready. Each planted
  bug is therefore tied to the check that should catch it.
