# What real clients send

The dialects were written from the SDKs' types and from reports about harnesses. To learn what that missed, we ran the
clients themselves: four SDKs, LiteLLM and four coding agents, at the versions in [the recipes](../docs/reference/clients.md).
Everything below was seen in the requests that reached the stub, unless it says that it was argued.

## How to drive them

| Option | Verdict |
| --- | --- |
| The stub's random tool calls | No. An agent would run made-up commands, and never finish. |
| Replay captured requests | No. It shows nothing about whether the client accepts our replies, and goes stale unseen. |
| A queue of replies | No. Retries, a title request or a restore would put it out of step. |
| A script, indexed by the request's own number of assistant turns | Chosen. It keeps no state. |

OpenCode's title request quotes the task and offers no tools, so a task matches only if its tools are offered. The
replies imitate open models rather than tidy ones: blank lines after reasoning, `1.0`, a failing command. The first fault
below showed only because of that.

The tests run the manual's code blocks, so a recipe cannot rot. Each client gets an empty home directory and seven
variables. Under `strace`, in a network namespace with only loopback, the whole suite tried no address but 127.0.0.1. An
earlier run showed LiteLLM's `anthropic/` trying to fetch a list of headers, which the recipe now turns off.

## What each sent

| Client | Seen |
| --- | --- |
| OpenAI's SDKs | Nothing unexpected. Node's `runTools` drops the reasoning. |
| Anthropic's SDKs | The tool runner sends `thread`, and from then on only the new messages. |
| LiteLLM | `provider_specific_fields` on the echo. `anthropic/` drops blank text and asks for 128,000 tokens. |
| mini-swe-agent | LiteLLM's echo, with no `content` key when there is no text. |
| Codex CLI | Two system messages, and tools in namespaces. It echoed everything exactly, even broken arguments. |
| OpenCode | A title request, and sub-agents as new roots. It replaces a call that is not JSON with a call to `invalid`. |
| Claude Code | System messages in mid-history, results in the order they finished, and tool inputs as its validator left them. |

## What broke, and what changed

**A server-side thread was served as if it were a whole history.** Unknown fields went to the engine, so the tool
runner's second request, which holds two tool results and nothing else, got a 200 and was recorded as a root. The model
saw no task. This was the worst fault, since nothing reported it. We could rebuild the history as for
`previous_response_id`, but a thread also inherits its tools and system prompt. The SDKs already fall back to whole
histories on a 400 with `details.error_code` of `thread_unsupported_request`, so we send that. It costs one request
and leaves no row. Reading the same types turned up `compaction`, which would have been answered as an ordinary turn
and is now refused.

**Blank text beside a tool call was dropped**, by Claude Code and LiteLLM, and the link was `reply_edited`. We had held
that white space is always meaning. But a model that writes a blank line between its reasoning and its call would
then have no verified link at all. Such text now counts as none. Trimming all text was rejected: no client was seen to
need it. The samples stay exact, because they compare tokens and not links.

**Claude Code adds `"replace_all": false` to `Edit` calls**, so each edit broke the line. A list of known tools would go
stale, and trusting the call's id would verify any rewrite. The schema in the request declares that default, so an
argument equal to its declared default now counts as absent. Only top-level arguments are treated so, and only tools
that declare a default pay for the second parse.

**Claude Code lists parallel results as they finish.** The links verified, so only reading the requests showed it. In
Messages and Responses a result is bound by its id, but under a chat template that prints no ids the model would pair
them by position (argued; the stub's template is one such). The translation now puts them in the calls' order. A Chat
Completions request is passed on as it came.

## What stays unresolved

Claude Code turns `"5000"` into `5000`, and drops a reply that has no visible output. OpenCode rewrites broken calls. In each, the history
shows the model something that it did not write, so the link is `reply_edited` and a new sample starts. Claude Code also removes `cd WORKDIR &&` from commands and spaces from line ends, which
was too common [to leave so](bugs/edited-or-late-continuations-are-unresolved.md). Claude Code's tool search changes the tools in mid-session,
and the recipe turns it off.

## Not tried

Compaction by the agents, images, interactive sessions, Codex's sub-agents, token-in mode behind an agent, and
restoring an agent that was frozen in the middle of a call.

## Changes that keep a link, and how the agents are restored

| Client | Change |
| --- | --- |
| Claude Code, LiteLLM's `anthropic/` | Drops text that is only white space, beside a tool call. |
| Claude Code | Adds `"replace_all": false`, the schema's default, to an `Edit` call. |
| Claude Code | Removes `cd WORKDIR &&` from the start of a command, and spaces from the ends of lines in `Write` and `Edit`. |
| `@anthropic-ai/sdk` | Writes `1.0` as `1` in a tool's input. |
| Node's `runTools`, and loops that join only `content` and `tool_calls` | Drops the reasoning. |

Anthropic's tool runner first asks for a server-side `thread`, gets a 400, and goes on with whole histories by itself.

Each agent is restored and rewound while it waits in a tool, which imitates a memory image. Claude Code, Codex and OpenCode also
go back between two prompts, with their directories put back and a new key. Every reply of each client's main line is then trained on.

## Changes to a history that leave a link unresolved

Claude Code tidies white space, commands and default arguments, and Node's `runTools` drops reasoning. The link [stays verified](../docs/reference/lineage.md#what-keeps-a-link-verified), but the [sample](../docs/reference/samples.md) splits there unless
[token-in mode](../docs/reference/engines.md#token-in-mode) is on.

The changes below alter what the model said or saw, so the next call is [`unresolved`](../docs/reference/lineage.md#unresolved-links) and starts a
new sample. Later calls link to it as usual.

| Client | Change | `detail` |
| --- | --- | --- |
| Claude Code | Turns `"5000"` or `"true"` into the type that the schema wants. | `reply_edited` |
| Claude Code | Drops a reply with no visible output, and may write "No response requested." in its place. | `reply_edited` |
| Claude Code | Loads a tool on demand, unless `ENABLE_TOOL_SEARCH=false`. | `tools_changed` |
| OpenCode | Replaces a call whose arguments are not JSON with a call to `invalid`. | `reply_edited` |

## How system messages are adapted

Codex and Claude Code send several system messages, which many templates refuse. The worker then adapts them as below. Links and rows are those of the agent's own request.

| The template refuses | The model gets |
| --- | --- |
| Several at the start | One, with a blank line between their texts |
| One later on | Its text as the user's, in the same place, and joined to any user message beside it |
| The role `developer` | `system` |
