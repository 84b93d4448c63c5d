# A canonical form for histories, and rows as deltas

## The problem

A parent is found by hashing the history that a request quotes. Clients do not quote byte for byte. Run against a
mock, the OpenAI SDKs reordered keys and added null fields, LiteLLM dropped nulls and moved unknown fields, and
Anthropic's Node SDK turned `1.0` into `1`. Public bug reports add harnesses that drop reasoning and split a turn in
two. A hash that is too strict loses links. One that is too loose makes wrong ones, which is worse.

## Options

CPU is for a 130 KB request of 60 messages, measured in prototypes, without decoding.

| Option | CPU | Against it |
| --- | --- | --- |
| Hash each message's raw bytes | 0.09 ms | Most of the clients above would never verify. |
| `json.dumps(sort_keys=True)` | 0.62 ms | Mends key order only, and is tied to one dialect. |
| Hash only the assistant's turns, then check a prefix | not timed | Run on NeMo Gym's matcher, which does this, a user turn inserted before the reply still matched. |
| Map to dialect-free turns, and chain all of them | 0.14 ms | A mapping to maintain for each dialect. |

We chain all the turns, with SHA-256: xxh3 was 0.09 ms quicker, but the text is written by a model under training
pressure, and xxh3 does not resist crafted collisions. The real code is slower than the prototype, since it also
parses tool arguments, validates and encodes the engine's request: 0.65 ms in all, decoding included.

## Where the line is

These were argued, and each is held by a test in `tests/wire/test_fingerprints.py`.

- **Tool-call ids and reasoning are outside the chain**, since harnesses rewrite the first and drop the second. A
  result names its call by position, so swapping two results is still a change. Both have digests of their own that
  break ties, and both are in the request's digest, since the model sees them.
- **Assistant messages in a row are one turn; user messages are not.** The first covers split replies and prefills
  with one rule. A second user message is often a harness's correction, and so a different prompt.
- **A prefill's own link is usually unresolved.** Its last assistant turn is one that no call produced. Linking it to
  the turn before would be the fall-back to a grandparent that we refuse everywhere else.
- **An empty reply is still a turn**, or its child could not be told from a child of its parent.
- **White space is meaning.** A trimmed newline changes the tokens. The one exception is blank text beside a tool call,
  which [real clients](real-clients.md) drop.
- **Integers are exact.** Node rounds those above 2^53, and then the link is unresolved.
- **A blank setting equals an absent one only for known fields.** An empty JSON schema is a constraint.

msgspec rejects lone surrogates and `-Infinity`, and writes an infinity as `null` without complaint. Such texts go
through the standard library, and infinities are parsed to a subclass of float that msgspec refuses to write.

## Other dialects

Responses and Messages are translated to chat messages before they are hashed. The alternative, a mapping from each
dialect to turns beside its translation for the engine, could let the hash and the prompt disagree. This way the test
for spelling is simple: what the model is never shown cannot make another history. Reading a 130 KB request took 0.53 ms
as chat, 0.58 ms as Messages and 0.70 ms as Responses (medians of 7 runs, on a heavily loaded machine).

- **The billing line is removed from the prompt too.** Leaving it out of the hash alone would verify the link, and no
  prompt would extend its parent's tokens. It is matched as `key=value;` pairs, because proxies join system blocks
  with no newline.
- **Session ids** (`metadata`, `prompt_cache_key`) **are dropped** from those dialects' requests. A restored agent with a
  new session id must still get its replay.
- **`developer` is `system`**, as Responses sends it to templates that know only the second.
- **Arguments that are no JSON object are wrapped** for Messages, and unwrapped when echoed. `{}` would have lost the
  link, and shown the model a call that it never made.
- **A lone surrogate reaches the engine as U+FFFD.** We first passed it on. The stub refused it, and Hugging Face's
  `tokenizers` raises `TypeError` on one (run). The hash and the row keep the original.

## Saying where a history differs

Comparing texts would mean reading a rollout's rows for each unresolved call. Instead a request carries five bytes a
turn: its role, and the start of the chain's value after it. A verified call keeps only those after its parent's reply.
Each value hashes all that came before, so the first one that no call has is the first turn that differs. That search
runs only for unresolved links, and a collision could misplace the explanation but never make a link. Computing the
values for 61 turns took 0.04 ms.

Our first version blamed the wrong turn when a made-up assistant turn followed a new tool result: the result was the
first turn that nobody had, though nothing was wrong with it. Turns after a reply that has no child are now taken as new.

## Rows

Requests resend everything, so a row keeps only the messages and prompt tokens that its parent lacks. Parsing 32,000
prompt ids to compare them took 1.0 ms in a prototype, and hashing their JSON bytes 0.075 ms. So a call leaves its
children about 80 bytes: the digests of three prefixes of its tokens.

| The child's prompt starts with the parent's | When |
| --- | --- |
| prompt and reply | the reply survives a round trip through text |
| prompt | it is tokenised differently, or its reasoning is dropped |
| prompt less 16 tokens | the template drops an opener such as `<think>` from past turns (argued) |

If none fits, the row has the whole prompt. It is larger, and never wrong.

Measured on this code (one core of a shared AMD EPYC VM, medians of 7 runs), with that request, 32,000 prompt ids of
which 1,000 are new, 300 generated tokens, and random text:

| | From the engine's answer to a row | Row |
| --- | --- | --- |
| With a verified parent | 0.63 ms | 7.5 KB |
| Without | 3.2 ms | 113 KB |

Logprobs are stored as 32-bit floats when that loses nothing, else as 64-bit. A client that asks for token ids makes
its rows large, since a replay must return the whole prompt's ids without reading the row's ancestors.

## Odd text, and equal candidates after a restore

Tool arguments that are not JSON are compared as text. A lone surrogate, which Node leaves when it cuts an emoji in
two, is recorded as it came. The model server gets U+FFFD in its place, since tokenizers refuse it.

With the reason `ambiguous`, several calls have this history and reply, and `candidates` lists the last eight. That lasts through a restore that discards all
but one of them, until that one is replayed.

## What may differ, in full

| May differ | May not differ |
| --- | --- |
| The dialect; null, empty or absent fields; key order | Any character of text |
| A string, or text blocks that join to it | An image or other attachment |
| Text that is only white space, beside a tool call | White space around other text |
| `cache_control`, and keys that SDKs add, such as `parsed` | A `refusal` or `audio` |
| A tool result's `name`, or a message's own `tools` | Any other message's `name` |
| `developer` for `system` | Any other role |
| Claude Code's billing line, which the model never sees | The rest of the system prompt |
| A `command`'s leading `cd DIR && `, and spaces that end lines of a `content` or `new_string`, left out of the last reply, except in Responses | That reply's tool-call ids, in this case |
| The spelling of JSON tool arguments (`1.0` or `1`, `""` or `{}`) | A tool call's name, or its arguments' values |
| An argument left out, or given as the `default` in its tool's schema | An argument's type (`"1"` or `1`) |
| Tool-call ids, if the results follow suit | Which call a result answers |
| In Responses and Messages, the order of one turn's tool results | Their order in Chat Completions |
| Reasoning left out, or moved to another field | The last turn's reasoning, if it is there |
| One reply split into items, or assistant messages in a row | A turn added, removed or moved |
| The stop string that ended a reply, put back | One that the model did not write |
| The model's name and sampling settings | The tools, or their order |

The header and a [mark](../docs/reference/dialects.md#marks) choose among equal parents, but never verify a changed history. One that points only at another call with the same reply leaves the link `unresolved`. An unknown id proves nothing. That of a discarded or owed call gets 410.

A prefill is a last assistant message that the model is to go on with: any in Messages, and one with `continue_final_message` in Chat Completions.
It and its reply count as one turn, and the next call verifies whether it joins them or keeps them apart. No sample trains on the harness's words.

If the prefill is an earlier reply, such as one that was cut by length, that call is the parent. Otherwise the history before it decides. The link is
unresolved if that history has no reply, or was already answered with no prefill or another one.

## One call fits, and the link is ambiguous

Unless a tool call's id, the reasoning, `previous_response_id` or `Rollbook-Parent` decides, a link is also `ambiguous` in these cases:

| The history fits one call, but | That call's reply is |
| --- | --- |
| Another reply to its prompt begins the same and is longer, so the harness may have cut that one | Masked |
| The agent has gone on from it before, and has since had the same turns at the end of a longer history, whose start it may have dropped | Already proven |
| A restore or a rewind discarded an equal call, and the request has neither a new key nor the timeline in its URL | Proven |

If that call's send is in doubt, the request still makes it a row, provided that it has the key and the URL that the reply went to.
