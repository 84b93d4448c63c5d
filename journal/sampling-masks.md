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

SGLang's base64 is stored nearly as it comes. vLLM's JSON took about 7 µs a token for masks and 70 for top logprobs. [The heavy load](heavy-load.md) has what was then done:
the same benchmark on a quieter machine now gives 13 ms for the longest reply with nothing, 26 with masks, and 710 with both.

## On to the trainers

Recording was not enough. Two adapters passed a top-p on and gave the loss no mask, and `Runner` said nothing when a reply had none.

| Option | |
| --- | --- |
| Warn | Every ratio would still be wrong |
| Add a `top_k` where there is only a top-p | It changes the sampling, unasked |
| Mask the replies that lack one | A server without the flags would train on nothing, for days |
| **Refuse at the start what can never have a mask, and fail a try whose reply has none** | Chosen. It goes by the settings that the engine got. `without_masks` accepts the bias |

`Runner` has no option for what to fetch. Whatever the cluster records, someone asked for, so results have it.

| Trainer | What its loss takes | So |
| --- | --- | --- |
| TRL 1.21.1 | Padded lists, though not from the hook that we use | They are put into its result, and taken apart with a row's samples. A test compares its scores with a plain pass inside each mask |
| verl 0.10.0 | No masks. With score centering, top logprobs that end in minus infinity stand for one | Truncation is taken only so. It refuses top logprobs of several turns, for lack of a tool's rows, which we supply |
| slime | Flat ids and offsets, only if its top-p is below 1 | A top-k alone is refused. Its score centering forbids a top-k, so that works only with no truncation |

A list of top logprobs that is shorter than the loss wants would pass for a whole mask. So it is taken only if its probabilities sum to 1.
verl's score centering needs its own vLLM, and slime a GPU. We ran verl's conversion of our outputs, and stand-ins for slime, but neither loss.

## Checked from outside

`Runner.groups` ran on three hosts with top-k 20, top-p 0.9 and both records, on prompts of 17 and 1,070 tokens. A `publish` aborted replies, a host was killed, and tokens were saved every 2 s. `transformers` then scored the 400 trained tokens again.
On both engines, each logprob within its mask was within 5e-5, and the top logprobs within 1e-4. On vLLM every mask was also the set that top-k and then top-p leave. A quarter of SGLang's were not that set, so it truncates by another rule.

On SGLang those saves made the run over ten times as long. Its attention for CPUs takes seconds for each resumed prompt, cached or not, as a profile showed. Aborts then waited so long that a worker [warned, wrongly](bugs/a-slow-server-is-said-to-take-no-aborts.md), that the server takes none.
