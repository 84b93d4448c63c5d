# The cost of a continuation in token-in mode

**Decision:** a continuation decodes, renders, tokenises and hashes only what is new. It takes 18.0 million instructions, where it took 47.7.
That is 1.5 times a chat call, and [the aim](#from-three-chat-calls-to-one-and-a-half) was 1.3.

The first aim was at most twice the added latency of a chat call. **At 256 KB it went from about five times to 1.6 to 2.0 times when a rollout stays with one worker,
as `base_url` has it. It is 1.7 to 2.6 times when every call goes to another worker, which misses the aim.**

In ms, from `benchmarks/width.py` with SmolLM2, in alternating runs on a machine with a load of 20 to 40. The last two rows have later changes to the server too.

| | Chat | A continuation | A first call |
| --- | --- | --- | --- |
| Before | 11.9, 15.0, 12.8 | 62, 67, 62 | 279, 276, 260 |
| After | 10.8, 14.4, 13.8 | 26, 23, 30 | 32, 29, 36 |
| With a quicker server | 13.8, 9.2, 10.1 | 26, 24, 26 | 31, 30, 30 |
| The same, with `at_home` in the profile | 9.7, 8.0, 9.4 | 16, 16, 17 | 27, 28, 29 |

## The parent's tokens

Each continuation made Python integers of its parent's 190,000 tokens twice, and then wrote them as JSON. A worker now keeps the prompt as the text that the
engine gets, and appends to it. A format is shown only the last few hundred tokens, because the templates and the families of `renderers` 0.5 read no further back
than the reply's header. With this and the quicker tokenizer, one run gave 39 ms against 59.

That was still slower than a first call, which we had not expected. The drill changes worker on every call, so the parent came from the ledger, again as integers.
The [native module](native-module.md) now writes them as text directly, and one run gave 31 ms against 73. Fetching and opening those rows is most of what is
left over a chat call: 10 ms, of which 3.5 are in the worker.

## The new text

In ms of CPU for 25 KB that the tokenizer had not seen, as the mean of the last ten of 30 or 120 such texts.

| | Python source | The drill's text | Base64 | Numbers | Chinese |
| --- | --- | --- | --- | --- | --- |
| `tokenizers` 0.23 | 15.5 | 33.4 | 20.1 | 38.6 | 5.2 |
| The same, remembering each word's tokens (`df05fce`) | 10.7 | 5.2 | 18.7 | 41.5 | 5.1 |
| **`fastokens` 0.3.5** | 3.7 | 8.3 | 5.4 | 6.5 | 1.6 |
| `tokenizers` 1.0, compiled | 0.6 | 0.8 | 1.5 | 1.0 | 0.5 |

- `tokenizers` 1.0 is the best, but Transformers 5.27 and `renderers` 0.5 both refuse it. When they take it, it should replace `fastokens`.
- Remembering words would have won the benchmark, whose text has few distinct names, and little else.
- We had [turned `fastokens` down](width.md) for its errors and its threads. The errors that we found are for a byte that has no token in the vocabulary, which `tokenizers` drops.
  Such a text now goes to `tokenizers`, and a variable limits the threads to one.

`fastokens` never gave other ids than `tokenizers` in our runs, which included all pairs of ASCII characters, a sweep of Unicode, and 120,000 random texts under four
patterns of splitting. The vocabularies were SmolLM2's and GPT-2's, since we had no larger one. So each worker also compares the two when it starts, on a probe that has every
added token, and uses only `tokenizers` if they differ or the file is of a kind that `fastokens` cannot read. That adds 0.5 to 1 s to its start.

The families of `renderers` get the same encoder and the same short prompt. Their library also labels every new token in Python, which we did not time then.

## From three chat calls to one and a half

The [ruler](ruler.md) gave 47.7 million instructions for a token-in call of 250 KB with the `qwen3` renderer. We had taken tokenising for most of the cost. It was 5%.
Nearly three quarters was Python, making things that nothing read.

| Change | Saves, in millions | Leaves |
| --- | --- | --- |
| Hide the middle of each long text from `renderers`, which labelled each token with its message | 18.8 | 28.8 |
| Decode only the last turns, if the earlier ones are the bytes of the rollout's last request | 2.2 | 26.6 |
| List the reply's logprobs only for a client that asked | 4.7 | 21.9 |
| Keep the state of the ids' hash at every 32 KB, and go on from there | 1.2 | 20.8 |
| Join under 32 KB of text, and read a short reply, on the event loop and not in a thread | 0.7 | 20.1 |
| Pin settings without going over the history (1.3 in the profile), and two loops fewer over the reply | 1.5 | 18.6 |
| Changes to every call's path | 0.1 | 18.5 |
| Decode replies with `fastokens`, and leave short turns unmeasured | 0.4 | 18.0 |

A chat call meanwhile fell to 12.0, and one with tools and pins to 12.7.

For the labels we had three ways. Replacing the library's functions would depend on its private names, and some families label in loops of their own. Rendering a marker in place of each text
would change the merges at its edges. So the tokenizer that the library gets returns one negative id for the middle of a long text, and we put the tokens back afterwards.
A test compares all the library's families with and without that.

### The roofline

Of the 5.3 million over a call with tools, these are there in any design that tokenises in the worker:

| | Millions |
| --- | --- |
| Tokenising 12 KB of new text | 2.1 |
| Decoding the reply's 330 tokens | about 0.2 |
| Writing 3,300 ids as text | about 0.3 |

That gives 15.3, or 1.27 times a chat call, so the miss is no floor. The ruler's tokenizer has a pattern of its own. With Qwen's pattern, the same call took 1.7 million less.

The rest is spread thin, and we left it. The figures are estimates from the profile.

| Not built | Would save | Why not |
| --- | --- | --- |
| Keep new ids packed from the tokenizer to the row | 0.8 | Every join, and the masking of control tokens, works on lists |
| Hide the reply's middle from the library too | 0.5 | Its parsers read those tokens |
| Trust the request parser's hash of the history, and take no second one | 0.6 | A workaround may rewrite the body between the two, and a mistake would be a wrong prompt |
| Read a parent's rows only back to an ancestor that the worker has | Part of a read from the ledger | With random routing over many workers there is seldom one |

### In real processes

The machine had a load of 70 to 90, and a run's figures varied by a factor of two, so only the ratios say anything. Real time falls less than instructions do:
what was removed ran in tight loops, and the keepers and the kernel do as much as before.

| Saturated, 128 KB | Ms of CPU a call, in three runs | Times less |
| --- | --- | --- |
| A rollout stays with its worker | 9.0 to 6.5, 13.2 to 10.2, 14.3 to 8.9 | 1.39, 1.30, 1.59 |
| Each connection goes to a random worker | 18.0 to 10.0, 17.2 to 9.9, 9.0 to 7.2 | 1.80, 1.73, 1.26 |

Saturating callers keep their connections, so the second row seldom reads a parent from the ledger. At 20 calls a second, where 30% of calls reconnect, one run gave 1.52 times
with random routing and 1.49 without. In turn with saturated chat calls, a token-in call took 2.3, 1.5 and 1.7 times their CPU.

| `benchmarks/beside_skycap.py`, 32 callers a process | rollbook, ms | skycap at 9cbb1bc, ms | Ratio |
| --- | --- | --- | --- |
| 128 KB | 4.8, 6.4, 5.7, 8.3 | 13.7, 18.9, 18.1, 19.7 | 2.9, 3.0, 3.2, 2.4 |
| 3 KB, and 3 KB of tools | 3.5, 6.6, 3.8, 4.1 | 4.7, 11.2, 8.0, 7.8 | 1.3, 1.7, 2.1, 1.9 |

The aim at 128 KB was 3. With 4 callers, where we share few syncs, one run gave 1.5 and 1.1. Both ran on Python 3.11, though skycap asks for 3.12.
Our first run gave skycap 240 ms a call. The agents spelled a tool's arguments with a space that its reply lacked, so it rendered every history whole. The benchmark now checks that it joins.

### By the size of the prompt

Ms of a worker's CPU from the request's bytes to the row, with no HTTP or ledger, in one run. The vocabulary is SmolLM2's, since we could get no larger one, and the text is Python source.

| Tokens | 2,800 | 104,000 | 947,000 |
| --- | --- | --- | --- |
| A continuation, `qwen3` | 2.7 to 1.4 | 6.6 to 2.7 | 34 to 21 |
| The same now, with its parent from the ledger's rows | 2.0 | 5.7 | 51 |
| A continuation, a bare template | 2.1 to 1.0 | 5.7 to 2.9 | 29 to 19 |
| A first call that the worker renders, `qwen3` | | 109 to 13 | 1,258 to 211 |
| The same, a bare template | | 14 to 16 | 162 to 171 |

Half of the largest continuation is reading the request, as in chat mode.

A prompt that comes as ids took three passes to find, strip and check them, and three hashes of the whole. It now takes one native pass and one such hash.
Measured in the same way, 1,000 ids stayed at 0.35 ms, 108,000 went from 8.8 to 3.4, and a million from 107 to 33.

### The same tokens

The old and the new code each got 7,500 random requests under `qwen3`, `qwen3.5` and a bare template, with forks, tools, reasoning, cut replies, spelled control tokens, images, and parents from the ledger.
Every request to the engine, with 21 million ids in all, and every reply, basis and row was the same.
