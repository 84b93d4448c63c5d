# The cost of a continuation in token-in mode

The aim was at most twice the added latency of a chat call. **At 256 KB it went from about five times to 1.6 to 2.0 times when a rollout stays with one worker,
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

The families of `renderers` get the same encoder and the same short prompt. Their library also labels every new token in Python, which we did not time.
