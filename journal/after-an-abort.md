# Going on after an abort

`abort` is both engines' default for a weight update, and a worker used to start each aborted reply again. Long replies are the likeliest to be hit, so that wasted
their tokens and kept the short ones. The aim was under 1% for each, with updates at ten times the median reply.

From `journal/experiments/aborts.py`, with 3,000 calls a run against the stub, old and new in turn on a busy machine. "Before" is 0.2.0.

| Calls | Engine time wasted, before | After | Mean length, before | After |
| --- | --- | --- | --- | --- |
| Chat, as vLLM, three runs | 19.7%, 19.2%, 19.3% | 0.03%, 0.02%, 0.03% | -21.8%, -21.5%, -21.2% | 0.00% |
| Chat with tools, as vLLM | 20.2% | 0.03% | -21.0% | 0.00% |
| Chat with tools, as SGLang | 18.3% | 0.03% | -20.3% | 0.00% |
| Token-in mode | 15.1% | 0.03% | -17.7% | 0.00% |
| Token ids | | 0.02% | | 0.00% |

Of the 17 to 30 replies a run that were longer than the interval, none was delivered before, and all are now. What is still wasted is the part of a token that was under way.
The stub takes no time over a prompt, so the figures leave out reading it again, which an engine must do under new weights in either case. The stub also finishes the very reply
that it began, so the change in length is exactly 0 unless a reply starts again.

`tests/engines/real_aborts.py` aborted greedy replies of SmolLM2 on vLLM 0.32 up to eight times each, in chat mode, in token-in mode and as token ids. It has limits, a stop string and
characters across joins, and aborts inside and after thoughts and tool calls. Each had the same tokens, text, calls and usage as one that was left alone, with logprobs within 0.00002, and the
engine's own counter showed no token made twice. The thoughts were copied from the prompt, and read by vLLM's `olmo3` parser in chat mode. No real SGLang was run.

## Chat mode

Getting the remaining tokens is easy. The trouble is that a chat endpoint parses only its own output, and an abort may fall inside a thought or a tool call.

| Option | Verdict |
| --- | --- |
| `continue_final_message` with the partial text | The text is tokenised again, so the model would not go on from the tokens that it sampled |
| Chat with a prompt of ids, and join the parsed messages | Half a tool call parses in neither piece |
| Make the server write the whole text again under a grammar, to have it parsed | It costs as much as a restart |
| Parse `<think>` and `<tool_call>` in the worker | It is wrong for any other notation. Token-in mode does this, since there the user names the format |
| **The server's own parser, on its own route** | vLLM has `derender`, but only with `--enable-scale-out`. SGLang has two routes |

SGLang's route is not told whether the prompt opened the reasoning. So that is read from what the chat endpoint made of the aborted text, [for the parsers that are known](safe-breaks.md).
The rest is asked of vLLM's text endpoint, which has the same sampling defaults as its chat endpoint. SGLang's has not, but its chat endpoint takes `input_ids`.

Penalties, images and grammars [take more](bugs/aborted-reply-is-drawn-again.md).

## Stop strings across the join

The engine does not see a stop string that began before the abort. Dropping the suspect tokens and sampling them again would make stops less likely than the model does.
Cutting afterwards wastes all that was generated past the stop, and needs each token's text. Asking for one token at a time, while the text ends with the start of a stop string, is exact.
The same steps get past half a character. They rely on the engine reporting an end token as `stop` when it is also the last that was allowed, as vLLM 0.32 and SGLang 1.0.1 do.

## What we got wrong

We meant to send `max_tokens: null` for a reply with no limit, but vLLM's text endpoint turns that into 16. The worker now works out the chat endpoint's limit.

We took a reply with no reasoning so far for plain text. But the `olmo3` parser leaves a thought in the text until it is closed. vLLM's usage shows whether it has a parser.

The first version sent the continuation a quarter of a second after the abort. vLLM 0.32 and SGLang hold such a request through the pause, so its tokens got the
trainer's old version unless the new one had been set at once. The worker now waits for the server that aborted to resume, unless the engine names its versions itself.

## What going on takes

`max_tokens`, `min_tokens` and `usage` count the whole reply, but `usage` lacks its count of reasoning tokens. An engine looks for stop strings only in what it
has just generated, so it would miss one that began before the abort. If the abort may have fallen inside a stop string or a character, the worker therefore asks for one token at a time until it is past that place. On vLLM's older model runner the rest gets another `seed`, derived from the request's.

SGLang runs one more step for an aborted request, and reports an abort even if that step ended the reply. So the worker looks for an end token, a stop string and the limit among the
last tokens, and ends the reply there. To learn whether a special token is an end token, it has the server generate that token.

Reasoning and tool calls are read from the whole reply. A chat endpoint parses only what it has just generated, so that takes another parser:

| The call | Its parser |
| --- | --- |
| Token ids, or no tools on offer and no reasoning parser in the server | It needs none |
| Token-in mode | The worker's renderer |
| Chat mode on vLLM | The server's own, through `/v1/chat/completions/derender`. **Start vLLM with `--enable-scale-out`**, which turns that route on |
| Chat mode on SGLang | The server's own, through `/separate_reasoning` and `/parse_function_call`. Kimi's and GLM's tool calls cannot be read that way |

Some requests take more than a prompt of ids. A default penalty of vLLM's counts as the request's. On vLLM these need `--enable-scale-out` too, unless a penalty comes with `repetition_penalty=1`.

| The request has | It goes on |
| --- | --- |
| `frequency_penalty` | With a `logit_bias` for the tokens so far. vLLM's newer model runner takes up to 1,024 different ones |
| `presence_penalty` | In the same way, but with **one request for each token**, for about 10 s. If that does not finish it, it starts again, and for ten minutes that worker starts such replies of that server again at once. It also starts again if one token waits for over 3 s while the server makes others. So pause in a mode that aborts nothing |
| Images | On vLLM from its ids. On SGLang from its text, if that is tokenised as it was sampled. One token is made first, to check the prompt |
| A grammar, in a chat request | While the model is still thinking. On vLLM, `strict` tools also allow it until the first call begins. On SGLang, a forced call never does |

After an abort the worker waits while that server is listed and says that it is paused. After 20 s it takes any other, if one has been running for 10 s.
