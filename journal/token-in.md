# Token-in mode

**Decision:** render in the worker, with `renderers` for the families that it knows and the model's chat template for the
rest, and send token ids to `/v1/completions`. The ledger is the source of a parent's tokens.

## The problem

With a real vLLM and SmolLM2-135M-Instruct, with no tools and no reasoning, an 8-turn rollout came out as 2.75 samples
holding 1,591 tokens. Token-in mode made it one sample of 860. On the stub, which splits a word in every reply, 33 turns
went from 24.5 samples and 410,343 tokens to one of 33,451. All measured, with `tests/engines/measure.py`.

## Which endpoint (argued, from the source of vLLM 0.36.0 and SGLang 1.0.1)

| Option | Verdict |
| --- | --- |
| `/inference/v1/generate` and `/generate` | Two adapters, a setting to choose between them, and our own mapping of every sampling field |
| The engine renders and parses (vLLM's render and derender routes, SGLang's `input_ids` on chat) | No library needed, but two protocols, and the whole history is still tokenised on every turn |
| **`/v1/completions`** | Both take ids and return ids, logprobs, versions and experts, under the field names of chat |

It has one trap. `max_tokens` defaults to 16, and vLLM 0.36 turns an explicit null into 16 too. So the worker reads
`max_model_len` from the model list.

## Which library

`renderers` 0.5 joins turns and parses tool calls for many families, and needs no PyTorch. The guess that it had a
default for other models was wrong: it refuses them, SmolLM2 included. So those go through `transformers`, whose
`apply_chat_template` is what the engines call. Jinja alone would be lighter, but would mean copying that environment's
filters and globals, where any difference corrupts prompts silently.

Its default drops earlier reasoning at each new user turn, as the templates do. That splits the sample, so we keep it.

## The join, for a bare template

| Option | Verdict |
| --- | --- |
| Render and tokenise everything, then find where the parent ends | 53 to 60 ms at 32,000 tokens (measured), and templates rewrite past turns, so there may be no such place |
| Tokenise each new message alone | Loses the separator after the end token, and the wrapping that several tool results share |
| **Render a stand-in history whose reply is a marker, and keep what follows its end token** | 1.1 to 1.3 ms for a 3,500-character turn on the same history (measured). The tests compare it with a full render |

A template that numbers its turns would be joined with the wrong numbers. None that we tried does.

## The cache

It is keyed by the digest of the parent's tokens, which the shard already hands over for storing deltas. So a restore or
a fork cannot make an entry wrong, and nothing is ever invalidated. Worker CPU a call, over 33 turns on a loaded machine:
3.8 ms for chat, 7.9 ms for token-in with the cache, and 10.0 ms with every parent read from the ledger. The keeper's
share of that read was not measured.

Left alone, the libraries started 64 threads in each worker of a 32-core machine. They are now told not to.
