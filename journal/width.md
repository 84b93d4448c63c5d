# The widest gaps between interfaces

`benchmarks/width.py` found these. The machine was shared and its times vary twofold, so compare figures of one run, or CPU times.

## Following short rollouts

`follow` made one request for each rollout, eight at a time. Each cost a connection and two questions to a shard.

| Option | |
| --- | --- |
| Stream the samples inside the feed of endings | Not built. A slow trainer would hold a connection for minutes, and a frozen worker would be noticed after 35 s rather than 2 |
| **Ask for 32 rollouts at once** | An answer stops after a million tokens, so long rollouts take no more memory than before |

| | Follow | All samples, in the same run | Ratio |
| --- | --- | --- | --- |
| 30,000 calls in 5,100 rollouts, before | 27.3 s | 5.9 s | 4.7 |
| After | 7.3 s | 4.3 s | 1.7 |
| 4,000 calls of 250 KB, before | 4.0 s | 4.1 s | 1.0 |
| After | 3.9 s | 4.5 s | 0.9 |

The price is that a follower has read up to 32 rollouts ahead when a restore comes, where it was 8.

## Token-in

A first call's time is tokenising: the drill's 256 KB of hexadecimal names is 193,000 of SmolLM2's tokens, where as much Python is 70,000. In chat mode the
engine does the same work.

| 256 KB of the drill's text | CPU | Longest stop of the event loop | |
| --- | --- | --- | --- |
| Transformers' `encode` | 315 to 386 ms | | Templates used it |
| `tokenizers`' `encode` | | 369 ms | `renderers` uses it. It holds the GIL |
| **`encode_batch_fast`** | 174 to 229 ms | 5 ms | It works out no offsets |
| `fastokens` 0.3.5 | 425 ms at first, then 11 | 8 ms | It raised on 3 of 20,000 random texts, which had control characters. The process had 63 threads |

`fastokens` is far faster, but a tool's output that the engine's tokenizer takes must not fail here. With templates, a first call of 256 KB
went from 348 and 365 ms to 219 and 226 ms, in alternating runs. A continuation stayed at about 60 ms. [Later work](token-in-cost.md) found the cause of those errors, and took it up.

We had believed that a thread kept tokenising off the event loop. For the families of `renderers` it did not, and one long prompt stopped every call
on its worker. They now encode a batch of one, which lets go of the GIL. They need offsets, so they take no less CPU.

**The 400s at 4 MB were the stub's.** 3.4 MB of that text is 2.56 million tokens, and its context was 2,097,152. With twice that, a first call adds
4.6 s and a continuation 1.0 s, in one run.

## Measured, and left

| Gap | Where the time goes |
| --- | --- |
| Responses and Messages at 4 MB | Reading a continuation takes 19 to 28 ms of CPU, against 6 to 12 for Chat Completions. They must be decoded and encoded again for the engine, and those two steps of msgspec are two thirds of it. Skipping them needs each rollout's translated history in the worker's memory |
| A small export | Imports: about 0.35 s for NumPy, pyarrow and the client, and 0.26 s for pandas, which pyarrow loads if it is installed. Hiding pandas with `sys.modules` crashed pyarrow. OpenBLAS's threads spun for 1.6 s of CPU on 32 cores, and are now off, which saved no wall time |
| A restart with `rollbook up` | 0.7 s to stop, of which keepers wait 0.5 s for the last outcomes of other hosts' workers. Then `up`, the SQLite broker, the nodes and their children each start Python in turn, for about 1.3 s, and the shards take 0.2 s to elect |
