# Changing a request on its way to the engine

Claude Code and Codex send no temperature and name models of their own. Codex opens with two system messages, which the templates of Qwen 3.5 refuse. And a
tool's output that spelled `<|im_end|>` became that token. Each needs the engine to get something other than what the agent sent. All three changes are made
after the fingerprint and the row, so links and repeats do not depend on them.

## Pinned settings

| Option | |
| --- | --- |
| Append the fields to the body's bytes | Free, but a repeated key is the parser's choice |
| Replace only the pinned keys | An agent's `top_p` would still truncate a pinned temperature |
| **Drop all of the agent's settings that shape the distribution** | The body's top level is decoded, and its messages are not |

`max_tokens` is a ceiling, since a caller's lower limit may be all that is left of the context.

## System messages

| Option | |
| --- | --- |
| Always join them | Changes the prompt for templates that take them, and splits every rollout under way at the upgrade |
| Recognise the refusal's words | They are each template's own |
| Send the joined form after any 400 | A prompt just over the context would pass once joined, and teach that worker something false |
| **After a 400, try the shortest conversation of the same shape** | Each shape is judged by itself, so every worker makes the same prompt. It costs a refusal and a probe for each worker each minute |

A template that silently drops a later system message is not noticed.

## Control tokens

The tests had required that a join equal a full render of the template, and so required the fault. A render is one string, which does not say whose characters are whose.

| Option | |
| --- | --- |
| Put an invisible character inside the spelling | The model would copy it into its edits |
| Tokenise each message's text apart | Needs a change to every family and template, and the server's `/tokenize` renders first prompts |
| **Mask each spelling with a word, render, and tokenise the stretches with such a word again** | Works on anybody's render. On SmolLM2 the tokens are those of `split_special_tokens` |

Tags such as `<think>` and `<tool_call>` stay tokens in system and user text, because harnesses ask for them there. In chat mode the engine
tokenises, so the worker [has it make a prompt with each spelling split](bugs/a-file-spells-a-control-token-in-chat-mode.md), and sends that back as ids.
Where no ids are taken, the invisible character is the last resort, and the worker takes it out of the reply.

## Costs

`journal/experiments/habits.py`, one run on a busy machine, in microseconds of CPU. A cluster that pins nothing, with a template that refuses nothing, reads no body for the first two.

| History | 4 KB | 256 KB | 4 MB |
| --- | --- | --- | --- |
| Pinning | 6 | 81 | 1,255 |
| Joining system messages | 18 | 315 | 4,358 |
| Rendering a whole prompt, as before | 139 | 2,251 | 54,386 |
| With the search for control tokens | 122 | 2,935 | 63,995 |
| With one spelled in every message | 3,440 | 181,542 | 4,279,935 |

The last row is `tokenizers` at its usual microsecond a byte, on the tokenizer's thread. The others have `fastokens`, whose cache suits this text of one repeated
line. A continuation pays only for its new turns.

## Images

A sample takes its images from its calls' stored requests when it is read, so a call pays nothing and earlier releases' rows have them too. On a machine with a load of over 100, a sample with
one image of 3 KB took 12 to 32 ms to read, and one with twenty of 750 KB took 221 to 258 ms.

## Routers

With the real routers before a mock engine, `sglang-router` 0.3.2 dropped `return_token_ids`. An earlier run had shown `vllm-router` 0.2.0 stopping calls for 58 s after a pause of 3 s. Both list their servers at
`/workers`, so a worker could go round them by itself. We did not build that: it would send the API key to addresses that nobody configured, and break
a router that separates prefill from decoding. The doctor prints the command that names them.

## Keeping a control token's spelling as text

An engine's chat endpoint would turn the `<|im_end|>` in a file into the token that ends a turn. The worker keeps such text as text. It has the server work out the prompt's ids, with a request for one token,
and sends those beside the messages. Other requests go as they are.

It needs `/tokenize` and `/detokenize`. Text takes more of the context than the token that it spells.

Both chat endpoints take ids, but not beside an image, `echo` or `truncate_prompt_tokens`. Where ids are not taken, the model and the sample get a zero-width space inside each spelling of a token.
A request that has such a space of its own gets another invisible character. The worker takes that character out of the reply.
A stop string that spells the token is also sent with the character in it. If that makes over four stop strings, the request gets a 400.

In a request with media, a user's message may still place one or set a task, with a token named for that, such as `<|image_pad|>` or `<|box_start|>`.
On any other server without `/tokenize`, each `<|...>` and the commonest tags get the invisible character.

## System messages and the order of tool results

In Responses and Messages, the results of parallel tool calls reach the model in the order of the calls, whatever order
the client lists them in.

Codex opens with two system messages, and Claude Code sends more after the first user message. They reach the model as they are if its template takes
them, but many templates do not. After a 400, the worker finds out what the template refuses by sending the server a minimal conversation of the same shape, and then adapts the request.

If a template lacks the role `developer`, one such message makes vLLM move every later system message to the front. The worker detects that, and sends `system` instead, so they keep their places.

## The pins in full

Agents name models of their own, and send their own temperature or none. A trainer needs samples from the distribution that it
assumes, so pin both, in the file or by giving `up` or `init`
`--model Qwen/Qwen3-8B --sampling temperature=1,top_p=1,max_tokens=8192`. They apply to every
call, in any dialect, and each [span](../docs/reference/samples.md#spans) shows what the engine got.

| Key in `[engine.sampling]` | Effect |
| --- | --- |
| `temperature`, `top_p`, `top_k`, `min_p`, `repetition_penalty`, `presence_penalty`, `frequency_penalty` | Once any is pinned, the agent has no say in any of them, nor in `logit_bias`, `allowed_token_ids`, `bad_words`, logit processors or beam search. The engine uses its default for those that you leave out, and that may come from the model's `generation_config.json` |
| `max_tokens` | The most that a reply may have. A request's own limit counts if it is lower, since that may be all that is left of the context. With none, and less room than this, the reply may fill the context |

A pinned model drops the agent's `lora_path` too. The agent still chooses its `seed`, stop strings, tools and grammar. A rollout may have [its own settings](../docs/models.md#a-rollouts-own-settings).
