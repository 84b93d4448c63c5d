# How a generation ended, and when to try again

**Decision:** accept only endings that are known to mean a whole reply. Ask an old vLLM which token ends a reply, rather than
refuse it. End the call when a failure depends on what was generated, and show every other lost try on the span.

## The problem

The worker looked for one word, `abort`, and tried any 5xx four times. Reading the engines' source showed what that missed.

| Engine | What it does | What was recorded |
| --- | --- | --- |
| vLLM up to 0.32 | Says `tool_calls` once a call has parsed, whatever ended the reply | On a real server, 127 of a reply's 373 tokens, and a call without its `command` |
| SGLang, for Kimi K3 | Says `server_interrupted` for an abort | The cut reply |
| SGLang, with its Qwen4 parser | Answers 500 for a malformed call | The first good draw, so the policy was never penalised |
| SGLang | Swaps a broken token for the end of the turn, and says `stop` at the string `NaN happened` | A reply that looked whole |
| SGLang | Answers 503 when a request outlasts its running timeout | The first draw that was short enough |

Only the first was seen on a real engine. The last two were only read.

## Old vLLM

| Option | Verdict |
| --- | --- |
| Refuse tools before 0.33 | Sound, but it stops runs that work, and 0.32 is the only release that we can run |
| Guess the end token from its spelling, or from the prompt | `</tool_call>` looks special and is in the prompt too |
| Learn it from replies that say `stop` | An agent that calls a tool on every turn never gives one |
| Load the tokenizer | Chat mode would need the extra and the model's name |
| **Make the engine generate the reply's last token, with `allowed_token_ids` and a limit of 1** | Its scheduler looks for the end token before the limit, so `stop` or `length` is an exact answer. It costs one token, and a yes is remembered |

A reply without that token was aborted or reached a limit, and starting a long one again would favour short replies. The first
plan compared its length with the request's limit and the context. That misses the `max_new_tokens` of a model's generation config,
which no endpoint lists. vLLM names the limit when it refuses a `min_tokens` above it, so the worker asks that way.

On a real 0.32 with SmolLM2-135M-Instruct and `qwen3_coder`, a reply that a pause aborted came back whole, with 377 tokens. Replies cut by
`max_tokens` and by the context came back as `length` with no restart.

## Trying again

Any retry after a generation has begun favours some replies a little: an abort is likelier to hit a long one. But a weight update or a
dead server must not fail the call, and neither depends on the text. So those are tried again, and `restarts` lets a trainer filter or weigh them.

A 500 with an unknown reason could be of either kind. It is still tried four times, because a dying engine answers so and the loss of one
server has to be ridden out. It is counted, logged and shown on the span.

The final errors are 502 with `x-should-retry: false`. A 503 would have the SDK draw again, which is the same selection one level up.

## Where a span's fields come from

`finish_reason`, `model`, `sampling` and `media` are read from the stored request and reply when samples are built. That adds nothing to
a call, and older rows get them too. Only `restarts`, and the settings that token-in mode adds, needed a new format of row.
`sampling` leaves out known bookkeeping and keeps all else, since a list of known samplers would hide the next one.

## Endings that a server hides

Up to 0.32, vLLM reports `tool_calls` even for a reply that was aborted or reached its limit. The worker recognises those releases by their
`system_fingerprint` or `/version`, and asks the server, with a request for one token, whether the reply's last token ends a turn. If it does not, the reply was cut short: by `length` if it is
at a limit, and otherwise by an abort. A server that will not say gives 502 `unknown_ending`.

With `parallel_tool_calls: false`, vLLM serves only a reply's first call, though a parser with no grammar lets the model write more. So that no sample has a call that its agent lacked, the worker reads the reply's text.
It takes that from the logprobs, or else from `/detokenize`.

| The text has | The reply |
| --- | --- |
| Only the call that was served | Is left whole |
| Another call, as JSON or Python, or in Qwen's, GLM's, Gemma's or Mistral's tags | Ends before that call, for the agent and the sample alike. It has no end token to train on |
| Anything else that may be a call | Is drawn once more with parallel calls allowed, which counts in `restarts`. If that reply has several calls and cannot be cut, the agent gets them all |
