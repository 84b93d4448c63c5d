# Sampling masks and top logprobs

## The problem

With top-k, top-p or min-p, an engine draws each token from a few. A trainer that normalises over the whole vocabulary gets a biased importance ratio for every token.
It needs the set that each token was drawn from. Score centring also needs the likeliest tokens' logprobs. We recorded neither. An agent could ask SGLang for a mask itself, but after an abort it got
only the last piece's, which was for the wrong tokens. And vLLM with `--return-sampling-mask` answers 500, with an empty message, to any request with no `top_k` or a temperature of 0. All of a worker's own questions were such.

## What the engines give

From the sources of vLLM 0.36.0 and SGLang 1.0.1 and 1.0.2. Only SGLang 1.0.2 was not run.

| | Mask | Ids of top logprobs |
| --- | --- | --- |
| vLLM, chat and text endpoints | No | Only in place of every token's text |
| vLLM, `/inference/v1/generate` | Ids, also in streams | In `tokens` mode, which has no text |
| SGLang, chat endpoint | Ids and logprobs, as base64 | As base64 |
| SGLang, text endpoint | No | No |
| SGLang, `/generate` | The same as chat. A stream repeats all masks in each chunk (1.0.1), or has them only in its last (1.0.2) | The same |

So three of the four usual requests have to go by another route.

## Options

| Option | For | Against | |
| --- | --- | --- | --- |
| Teach each layer the other routes: token-in mode, continuations, saves, the cut to one tool call | No conversion of answers | Four places, each with two engines' cases | Not built |
| Send every call by the routes that have masks | One way | vLLM would need a second request for each call, and `--enable-scale-out`, even where nothing is recorded | Not built |
| A *detour* at the one place where a request leaves. It rewrites the request, and gives back the usual answer | The layers above only join and cut one more list | An answer is decoded and encoded once more | Chosen |

Smaller choices:

- **Top logprobs on vLLM.** `return_tokens_as_token_ids` needs no other route. But the agent would see `token_id:17` for each token's text, and a continuation finds special tokens by that text. The `derender` mode of the route for ids cuts each list to K with the sampled token first, so it loses the Kth whenever the sampled token is not among them. So we ask for ids and then have the server derender them.
- **Finding out what SGLang takes.** The first plan was a probe for each setting. Its limits are many (the cap on `top_k`, speculative decoding, disaggregation, the release), but each refusal names the field and generates nothing. So a call asks, and asks again for less.
- **`logprobs` keeps its meaning.** Replacing SGLang's with those within the mask would have changed the ratios of every trainer that ignores masks, as soon as masks came by default. `logprobs_within_mask` is beside it.
- **No `top_k` is added.** That would give masks for top-p alone, but would change what the model is sampled with, unasked.
- **A wrong guess.** We meant to pass on vLLM's own reason for refusing a request with no `top_k`. It gives none, so the worker looks at the rendered settings itself.
- **The default went by whether a worker had met a vLLM with masks,** in a first draft, so as to cover a `top_k` from the model's files. Then equal calls had masks on one worker and not on another. It goes by the request alone.

## How the values were checked

`tests/engines/real/test_recording.py` has each engine read a recorded reply as a prompt, which gives the likeliest tokens at each place by other code than the sampler's.
Each mask must be the top 6 there, and each logprob within 0.01, in both modes, through an abort and through lost workers. A greedy reply must also be the same with and without the detour.

## What it costs

`python benchmarks/recording.py`, once, on three cores of an overloaded machine. CPU ms of one call in a worker's client of the engine, with the packing of its row, and that row's KB.
The stub's masks have 4.5 ids on average. Real ones had 1 to 50 at top-p 0.95 and top-k 50. Its rendering of a chat has no prompt, so a real vLLM's long prompts cost more than this shows.

| Engine | Prompt, reply | Nothing | Masks | Masks and top 20 |
| --- | --- | --- | --- | --- |
| vLLM | 1,000, 60 | 1.1 (1.0) | 2.3 (2.0) | 5.4 (9.7) |
| vLLM | 128,000, 500 | 10.0 (5.3) | 17.0 (13.8) | 44.1 (74.8) |
| vLLM | 1,000, 20,000 | 19 (177) | 151 (253) | 1,466 (1,998) |
| SGLang | 1,000, 60 | 1.4 (1.1) | 1.5 (3.3) | 1.8 (11.0) |
| SGLang | 128,000, 500 | 8.7 (5.3) | 10.1 (24.4) | 11.7 (85.8) |
| SGLang | 1,000, 20,000 | 20 (177) | 36 (655) | 89 (2,409) |

SGLang's base64 is stored nearly as it comes. vLLM's JSON takes about 7 µs a token for masks and 70 for top logprobs, and the largest reply held the event loop for 0.2 s. Nothing of that has been tuned.
The next steps would be to read its lists in the C module, and to render a text completion without its prompt, which now crosses the network twice each way.
