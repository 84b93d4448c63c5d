# A worker that hardly runs answers after 38 s

**Found by** the outside probe of a cluster that is too slow, whose processes run for 5 ms in every 150. In two runs on two cores its longest waits were 29.7 and 38.1 s. In the second, over twenty calls waited for more than 30 s.

**The first cause.** A call's deadline is 29.5 s, which leaves half a second to act on it. A turn of these workers' loops took 0.4 s at the median and up to 1.3 s. Giving 1 MiB to the model takes several turns, and so does giving up and answering.

**The first fix** set a new call's deadline eight turns sooner, by their recent mean. The probe then saw 30.9 s, and later 34.2.

**The rest,** from a trace of every step in a run whose worst wait was 39.8 s. Turns took 1.5 s on average, so the deadline was 18 s. But:

- Reading and parsing a request had a limit of their own, 24.5 s, which ignored slow turns. The worst calls began at 24 to 27 s, long after their deadline.
- They then went to the ledger, and on towards the model. A limit that had already passed took two turns of timers to fire, and the 503 two more.
- A deadline was fixed as its call began, and the mean followed slowly and counted no turn as over 2 s.

**Fix.** The limits of reading, of the gate and of reaching a server are in one set, which the scheduler owns. Once turns take over 50 ms, each turn expires whatever is due within twelve times the excess, up to 20 s. Two long turns in a row are believed at once, and one counts for little.
So a starved worker also refuses before it parses, which shortens its turns.

These are the longest waits over 30 seeds of the test's loop, in seconds. Its turns vary by 75% either way, and become long once calls are waiting.

| Sooner by | Turns of 0.1 s | 0.4 s | 1 s | 2 s |
| --- | --- | --- | --- | --- |
| Nothing | 30.1 | 32.1 | 35.7 | 41.8 |
| Ten times the excess | 29.8 | 28.8 | 27.6 | 31.0 |
| **Twelve times** | 29.8 | 28.5 | 27.0 | 29.0 |

On two cores of a busy machine, the probe's longest waits were then 24.4 and 18.5 s. **A third run failed, with 45.9 s.** By the trace, no call there took over 20.7 s to be sent or refused.
The late ones were sent within 10 s, just after the workers got their CPU back, and the probe's own model then began no generation for about 40 s, for any worker. We infer that its hundreds of threads were short of CPU, and did not prove it.

**The price.** A worker whose turns take 0.2 s gives a call 27.7 s, so the longest pause costs its first calls a retry there.

**What no design on that host can do.** A worker that stops running just before a deadline answers late, as a frozen one does. And replies that are made wait for the CPU that storing them takes.

**Test.** `front/test_starved_loop.py`.
