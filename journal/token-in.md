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

A template that numbers its turns is found by a probe at the start, and gets the whole history before the marker.

## The cache

It is keyed by the digest of the parent's tokens, which the shard already hands over for storing deltas. So a restore or
a fork cannot make an entry wrong, and nothing is ever invalidated. Worker CPU a call, over 33 turns on a loaded machine:
3.8 ms for chat, 7.9 ms for token-in with the cache, and 10.0 ms with every parent read from the ledger. The keeper's
share of that read was not measured.

Left alone, the libraries started 64 threads in each worker of a 32-core machine. They are now told not to.

## The same text as in chat mode

Going through both engines' request fields showed that the text endpoint lacks much that the chat endpoint adds: the server's template and
its defaults, the switch that `reasoning_effort` implies, its own spelling of tools, and on SGLang the model's sampling.

| Option | Verdict |
| --- | --- |
| Settings that repeat the server's | Wrong in silence whenever someone forgets one |
| Send first calls to the chat endpoint | They would meet its hidden aborts and withheld tool calls, which this mode avoids |
| **Have `/tokenize` render every prompt that extends no parent** | It is the chat endpoint's own rendering, for one more round trip on those calls |

Later turns are still joined in the worker, and need only the way that a reply is opened. The worker has the server render a greeting, and
tries the templates' known switches until its own ending agrees. If none does, the call is refused. A server that has no `/tokenize`, or hangs up on
it before the worker has had any answer, gets the worker's own rendering, which only the doctor compares.

`renderers` trims the text and takes calls out of it, even from a request with no tools. It is now asked only where the text starts. A first
version removed the end token before parsing and put a standard one back, which would have left every gpt-oss call unclosed.

On a real vLLM 0.32, 21 of 22 sets of options gave the same prompt, tokens and text in both modes, or the same refusal. The other set `ignore_eos` and
turned `skip_special_tokens` off: that server's tool parser removed the special tokens anyway, and token-in mode did not.

## The rules in full

- A reply that was cut by length has its turn closed before the next one begins.
- New turns that change earlier ones have the history rendered in full, which starts a new sample. Such are a system message that `deepseek-v3` moves to the front, and a user message at which one expires.
- So does a setting that changes how the prompt starts: another `reasoning_effort` where the template prints it, or a `tool_choice` that shows tools which the parent's prompt lacked.
- New text is tokenised by `fastokens`, which is quicker, if it agrees with the model's tokenizer on a probe when the worker starts. Otherwise, and for any text that it refuses, `tokenizers` does it.

- The parts of a message that follows a reply are joined as the server joins them, or by newlines if it has no `/tokenize`.
- Grammars that vLLM's chat endpoint adds by itself, as for `--tool-strict-level`, do not apply.
- With `parallel_tool_calls: false`, a reply with several calls is cut after the first, for the agent and the sample alike. If the renderer cannot tell where that ends, the agent gets them all.
- Text that cannot fit the server's `max_model_len`, or over 8 MiB to tokenise in one call, gets a 400 in the engines' words, with the code `context_length_exceeded`.
- Text is split as the server's `/tokenize` splits it: by `tokenizer.json`, or as transformers reads that. If neither agrees, `rollbook up` refuses the server.
- In that case, or if the engine's text is not what the tokenizer makes of its ids, a call gets 502 `wrong_tokenizer`.

The text endpoint lacks the chat endpoint's defaults, so the worker asks a server for them once a minute. Set all servers up alike.

| Default | In token-in mode |
| --- | --- |
| The template and `--default-chat-template-kwargs` | A prompt that extends no parent is rendered by the server's `/tokenize`. On later turns the renderer must open the reply in the same way, or the call gets 502 `wrong_template`. If the server writes a kind of turn otherwise, such as a tool's result, it renders those new turns too, in their place in the history. For `gpt-oss`, whose template vLLM's chat endpoint does not use, and without `/tokenize`, the renderer's own defaults apply, and `rollbook doctor` fails if they differ |
| `reasoning_effort` | `none` turns thinking off, and any other turns it on, unless `chat_template_kwargs` says otherwise |
| The model's `temperature`, `top_p`, `top_k`, `min_p` and `repetition_penalty` | vLLM applies them itself. For SGLang they are read from the tokenizer's `generation_config.json`. If it needs them and there is no such file, the call gets 502 `no_generation_config` |
| `max_tokens` | What the prompt leaves of the `max_model_len` that the server lists. On vLLM its own default applies if that is lower, and on other servers 32 tokens are kept spare |

A worker loads the tokenizer before it joins the cluster. Across machines, name a folder that every host has, so that a
restart does not depend on the hub. A worker keeps up to 64 MiB of recent tokens, and reads any others from the ledger.

## How it differs from chat mode, in detail

The tests cover SmolLM2's template, a template with tools, and the `qwen3` and `gpt-oss` families on SmolLM2's vocabulary.

- The model sees its earlier reasoning, even where its template or the agent would have dropped it.
- Text that spells a special token, such as a file with `<|im_end|>` in it, stays text.
- Tags such as `<think>` and `<tool_call>` stay text in a tool's result. In other messages they become the model's own tokens.
- Tool markup reaches the agent as it was written if the request has no tools, or if any call in the reply is malformed or cut off.
- The renderer reads reasoning and tool calls, so white space around them may differ from chat mode, and the server's own tool grammars do not apply.
- A change to the start of the prompt begins a new sample, as another `reasoning_effort` does where the template prints it.

The worker follows the server's chat template and sampling defaults, so set all servers up alike, and run `rollbook doctor`.
With no `max_tokens`, a reply may fill the context, unless vLLM's own default is lower.
A `reasoning_effort` of `none` turns thinking off, and any other turns it on, unless `chat_template_kwargs` says otherwise.

| A call gets | If |
| --- | --- |
| 502 `wrong_tokenizer` | The tokenizer disagrees with the server's |
| 502 `wrong_template` | The renderer opens a reply otherwise than the server's template does |
| 502 `no_generation_config` | SGLang needs the model's default sampling, and the tokenizer has no `generation_config.json` |

Some requests are understood only by the chat endpoint. They go there, so they may start a new sample:

- those with [images](images.md) on SGLang, `functions`, `documents`, a `chat_template`, or an assistant turn to continue;
- those with tools and a `tool_choice` other than `auto`, or with a grammar: a `strict` tool, a `response_format`, `structured_outputs`, `regex` or `ebnf`;
- those with `echo`, `truncate_prompt_tokens`, `add_special_tokens` or beam search, or with SGLang's `thinking`, `reasoning`, `task`, `stop_regex` or `separate_reasoning: false`.
