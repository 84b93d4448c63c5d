# Generations that survive

A reply that thinks for ten minutes crosses every checkpoint, and was drawn again after any restore, rewind, lost host or timeout. That wastes the engines, and keeps the replies
that are short enough to fit between two such events. The aims were to lose at most `save_every_s` of work, to keep mean length within 2%, and to cost short calls at most 3%.

From `journal/experiments/lost_generations.py`: 2,000 calls on the stub, with a restore or a killed worker every 6 s and a median reply of 2 s, on a busy machine.

| Saving | Mean length | Engine time wasted | Replies longer than 6 s, drawn and delivered |
| --- | --- | --- | --- |
| Off | -39.8% | 34.0% | 259, 53 |
| Every 0.5 s, as vLLM, three runs | -0.5%, -0.5%, +1.0% | 5.8%, 6.4%, 5.2% | 800, 793 in all |
| Every 0.5 s, as SGLang, three runs | -1.7%, -0.9%, +1.0% | 5.2%, 5.8%, 5.5% | 803, 803 in all |
| The same with streams, as vLLM and as SGLang | -0.2%, -1.2% | 7.4%, 5.4% | 537, 525 in all |

The middle rows, and the figures below, are of the first design, which had [no streams](#a-full-server). A reply that is lost before its first save gets a fresh draw, so one run's mean has noise of roughly 1.5%.

By the ruler, a short call went from 11,968,458 instructions to 12,003,227 in chat mode, and from 17,961,764 to 18,016,847 in token-in mode: 0.3% more. It pays for two small
objects, an entry in a shared timer and a `request_id`. A reply of 30,000 tokens after a prompt of 60,000, saved eleven times or so, cost its worker 0.15 s more and its log 0.95 MB more.

## Getting the tokens

The first plan was to stream coarse chunks. These are the options, judged from the engines' source and from measurements of their streams. The last was built first, and still makes a reply's first save.

| Option | Short calls | Long ones |
| --- | --- | --- |
| Stream every call | SGLang's chat endpoint streams no ids. So each call would need a rendering, a generate request and two parsers' routes, and vLLM's would get its streaming tool parsers in place of the whole-text ones | Nothing is interrupted. Weight ranges and experts come only at the end, so a lost stream has none |
| Cap each request at some number of tokens | Every request changes, and a cap that the context lacks room for is refused | The time between saves is a guess |
| Abort the request by name at `save_every_s`, and go on | Unchanged | Each save is a new request. Ranges and experts come with the answer |

With the abort, a save is the case that [a weight update](after-an-abort.md) already is, and every rule about stop strings, split characters, limits and parsers is used as it stands.
The ledger keeps the pieces as the engine gave them, and a later call feeds them to the same `Continuation`.

The abort is the worker's own doing, so it must never cost a reply. One that fell inside a grammar would start the reply again, and so add the very bias that this removes.
So the worker first runs the continuation's checks on a one-token answer, and aborts no reply that could not go on from every token.

On vLLM 0.36 and SGLang 1.0.1, greedy stories and tool calls had the same tokens when each worker was lost at its first save, in both modes. So did a reply through a real cluster's restore,
and replies whose abort was timed to fall in a `keep`, `in_place` or `retract` pause.

## What a comparison with real engines found

Some 30 kinds of request were each sent twice to both engines, once undisturbed and once with up to 17 saves. "Every rule is used as it stands" proved to cut both ways: the abort's rare faults now reached every long reply.

| Found | Cause | Now |
| --- | --- | --- |
| A token-in reply had 60 tokens on a vLLM with `max_new_tokens` 25 | Only chat mode asked for the cap, and each piece got it anew | Text completions ask too, once a minute |
| With `min_tokens` 8, SGLang stopped at a string after 3 tokens, and the saved reply after 10 | Only vLLM lets a stop string pass before `min_tokens`. The mock had both do so | The worker follows each engine |
| A tool call that a limit cut off was served as text, where SGLang drops it | The parser's text was used only if it had found a call | It is always used |
| `content` was null where SGLang says "", and the reverse on vLLM | One form for both | Each engine's own |
| A seeded vLLM reply differed from run to run | Each piece got a new seed, which only the older model runner needs | See below |

Leaving all seeded replies unsaved was the simple cure, but the manual advises a seed for each parallel sample. A release's number does not say which runner is in use. So the worker has the server draw four seeded tokens, and then the last three again.
If they agree the seed is kept. If not, the reply gets no break. SGLang's seeds were read and not run, since its kernel for them is absent on the CPU.

## A full server

The first design put a save off while the server had a queue, since an abort sends the reply to the back of it. So a full server saved nothing.
From `journal/experiments/queued_saves.py`: 24 clients, a stub with 8 slots and cache for as many prompts, and a save every second. Figures are as vLLM and as SGLang.

| Design | Most work unsaved | Times that a prompt is read | Time in all |
| --- | --- | --- | --- |
| No saving | 6.0 s, the longest reply | 1.00 | 33.7 s |
| An abort for each save, put off in a queue | 6.0 s | 1.04 | 33.8 s, 34.0 s |
| An abort for each save, on time ([patch](patches/a-break-for-each-save.patch)) | 1.01 s, 1.00 s | 4.9, 5.5 | 47.3 s, 46.6 s |
| **One abort, and then a stream** | 0.99 s, 0.84 s | 1.65, 1.64 | 35.6 s, 35.9 s |

With 8 clients, and so no queue, the last two took 37.0 s and 34.1 s. The stub's reading of a prompt delays no other reply, so a GPU would lose more.

The abort comes at `save_every_s` whether or not the request has begun. If it had not, it has lost its place but no work, and is sent again just behind a *scout*: a request for one token, whose answer starts the clock.
Every request to that server then has one, until a scout comes back promptly. The checks before an abort use the server's options in place of a token, which would queue.
Two kinds of question still generate, and can delay a worker's first saves on a full server: SGLang's default penalty and tool grammar in chat mode, and vLLM's way with seeds.

Streams could not replace the abort, because short calls must not pay for one, and because of the last row here.

| Route | Its stream |
| --- | --- |
| vLLM's `/v1/completions` | Is used, but has no routed experts |
| vLLM's `/inference/v1/generate` | Is used for experts, tools, grammars and images |
| SGLang's `/v1/completions` | Names no weights, and has a chunk for each token |
| SGLang's `/generate` | Is used. Each chunk repeats the reply, so there are about 16 to a save and only the last is parsed |
| SGLang's chat endpoint | Has no ids (`serving_chat.py`). Yet only it applies the model's sampling defaults, and no route shows those. So a chat request that leaves any to the server gets an abort for each save |

A stream names its weights only at its end. So the worker asks for the version before the stream and after each cut, and gives a bound if it has changed. The last chunk then corrects all of them.

By the ruler, this added 0.1% to a short chat call, 0.6% with tools and nothing in token-in mode. A search of every history for images had added 2.3%. On both real engines, with two slots for five replies and for seven kinds of request, greedy tokens were the same whether the stream lasted or was lost at each save.

Three things were found on the way. vLLM's API process answers an abort by itself, which would have made a hung server look well.
vLLM admits a `logit_bias` of over 1,024 tokens and raises in its model runner (`v1/worker/gpu/sample/logit_bias.py`, read), which an aborted reply with a penalty could reach.
And with a parser that always waits for a thought, the question about tool calls' ids had no answer, so a finished reply started again.

SGLang's `/generate` was taken to say what its chat endpoint does. On the real one, with streams cut in mid-chunk and under each kind of pause, the ids and logprobs held, but three things did not:

- It streams the start of a stop string if a chunk ends inside a character. The text is now cut from the tokens.
- It spells all parts of characters alike, so the likeliest token got another's top logprob. They are now named by id.
- It hides special tokens that mark a thought, such as Mistral's, which the chat endpoint keeps unasked. The parser now gets them, and its answer counts if it used any.

A second search for the model's sampling defaults found no route: `/v1/responses` echoes only the request's. The chat stream has ids only at its end, and a token's bytes do not prove its id.

## Grammars, penalties and images

An abort that falls inside a grammar costs the reply, and going back to the end of the thought would still favour short answers. So on vLLM such a reply is streamed from its start, and saved wherever it could go on.
That costs about eight more requests. So it stops after 16 short replies in a row, and begins again when one proves long. The choice never depends on the reply's own tokens, so it adds no bias.

| Reply | What the source of vLLM 0.36 and SGLang 1.0.1 shows | So |
| --- | --- | --- |
| Before its grammar begins | vLLM looks in the prompt for the end of the thought (`v1/structured_output/__init__.py`) | Saved on vLLM. A strict tool and a waiting `response_format` were run on the real one |
| Inside a grammar | vLLM feeds it only new tokens (`accept_tokens`, same file). SGLang gives each request a fresh one (`constrained/grammar_manager.py`) | No exact continuation |
| Presence penalty | Both count only the request's own output (`v1/worker/gpu/sample/penalties.py`, `sampling/penalties.py`). With a bias, a token that came again would pay twice | None but a request for each token |
| Frequency penalty | A bias makes up for it | Saved, on vLLM up to its 1,024 tokens |
| An image, on vLLM | Its route for ids takes them | Saved. Only a mock was run |
| A grammar or an image, on SGLang | Only the chat endpoint makes a grammar of tools. It streams no ids, and takes a reply after an image back only as text, which may split otherwise | Not saved. `/generate` takes a schema and images, so a worker that copied the chat endpoint's handling of them might do it. That was not tried |

## Who has them

Tokens are safe to reuse only if they end in one reply. A shard keeps each generation as a list of chunks with one writer, and the rest follows from facts that it already had.

- An equal request takes them in the entry that logs its arrival, once the writer has no claim and is no orphan.
- An orphan's worker goes on saving. Its tokens belong to the last call that adopted it, so an adoption needs no fact of its own. If the adoption is lost, the adopter becomes the writer as it reads them.
- A checkpoint has the chunks that are dated by its epoch, unless any of those calls is a row of it or is unconfirmed there. The epoch in which they were spent would not do: a held reply is stored after the close, and is still owed.
- Chunks lie in the log as rows do, so compaction moves them, and they are freed once no seal needs them. An archive has them in its index, since they differ in every checkpoint and packs would share nothing.
- A chunk that is saved in a roll has the roll's label, so a restore takes back the names of weights that it lacks, as it does for rows.

In 400 simulated stories with long generations, 22,348 chunks were saved, and calls went on from 418 in the same life and 476 from a checkpoint, 24 of those through an archive. The oracle found no fault of these rules.
It catches four planted ones.

The drill once reported a sample with altered tokens. It was the first call after a move to a new cluster, whose stub had been started again and did not know the reply that it was asked to finish.
The drill's stubs now share that memory in a file, and the scenario has passed since.

## In the protocol

A long generation also sends its shard its tokens so far, in chunks that are dated by epoch. They have one writer at a time. The shard gives them to an
equal request in the entry that logs its arrival, and spends them in the entry that stores a reply (`core/shard/saving.py`).

## The rules in detail

### Who goes on from them

| After | The tokens go to |
| --- | --- |
| The model server is lost | The same call, on any server |
| The call is abandoned or replaced, as after a timeout or a worker's death | One equal request of that rollout, with the same parent |
| A restore or a rewind, from an [archive](../docs/reference/archives.md) too | One such request. It gets those that were saved by the checkpoint's close or cut, unless their reply is owed or unconfirmed there |
| A reply is stored, the trainer sends `abandon`, or the rollout ends | Nobody. So two replies of one life never share them |

- Each range of tokens keeps its [weight version](../docs/reference/engines.md#weight-versions) and its logprobs. Going on adds nothing to [`restarts`](../docs/reference/samples.md#spans), but if the sampling settings have changed, the reply starts again.
- A rollout's unfinished replies may save 16 MiB in all, and then go on unsaved. A reply saves up to 4 MiB of routed experts, and a server works out the rest again.

- A scout has `"user": "rollbook-saving"`.
- A stream is cut after 80% of `save_every_s`. The rest is for the chunk that the server is filling, which at the default has 30 tokens or a sixteenth of the last piece.
- A greedy or seeded reply comes out the same, as far as the server's arithmetic does. In the `logprobs` list, a part of a character has no `token` text or `bytes` at vLLM's abort. In SGLang's stream it is named `token_id:N`, and has no `bytes`.

A reply is interrupted only if it can go on from any token. Others that are not streamed run undisturbed, and start again if they are lost.
`rollbook_token_saves_total` counts them by the reason, and a worker logs that.

| `outcome` | The reply has |
| --- | --- |
| `grammar` | A grammar: a `response_format`, a `strict` or forced tool, or [one that the server makes of its tools](../docs/reference/engines.md#after-an-abort) |
| `sampling` | A presence or frequency penalty, a `seed` on vLLM's older model runner, or another setting that depends on where the prompt ends |
| `media` | Images in its prompt |
| `no_parser`, `unsupported` | A server that cannot parse or take back its tokens. [Token-in mode](../docs/reference/engines.md#token-in-mode) needs no parser |
| `no_abort` | A server that will not abort one request, for want of the options above |

If an interrupted reply has to start again even so, that worker interrupts none of that model's for ten minutes.

## When a worker stops saving

On vLLM replies with a grammar, an image or a frequency penalty are streamed from their start, which costs a few more requests. After 16 short ones in a row a worker stops that, until one proves long. Those that began meanwhile are not saved.
If three replies in a row cannot go on from a save at one server, that worker saves none there for ten minutes.
