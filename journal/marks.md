# Marks and echoes

A reply is trained on only [with proof](proofs.md). A verified link is one, but an agent that prunes its history has none: a pruning
SWE-agent that was cancelled lost 25 of its 30 replies. The worker used to send the shard material for guesses: gists, the openings of
turns, and sketches of token ids (443 lines). Each guess bred new wrong answers. Marks and echoes replace them with exact look-ups.

## What a mark is

All six real agents that we ran send tool-call ids back, even in a pruned history.

| Tried | What happened |
| --- | --- |
| A suffix of 23 characters | Harnesses that cut, clean or number ids sent its debris to the engine. Mistral's tokenizer refused the id |
| Stripping it from any `id` field | A model copied an id into a tool's argument. It was stripped there, and the link broke |
| 410 for an unknown mark in a restored run | One miscopied digit ended the rollout |
| **Ten characters, stripped by structure, and ignored if unknown** | In all 18 cases of a harness changing ids, the engine got what it got without marks |

The ten are `R` and nine digits in base 62: 36 bits of the call's id, one that says that the tool call is the reply's last, and 16 to check.
Only an id's last mark comes off, which is the exact inverse of adding one. A request's last mark is in its digest, so requests that go
on from two equal replies are not repeats of each other.

## Taking marks off

The engine gets a chat request's own bytes, and a bookmark lets the worker parse only the new turns. But marks are in the old turns too.

- **Parse, strip and write the body again,** as the prototype did. That undoes the bookmark.
- **Search the bytes.** An earlier prototype took 0.9 ms for 130 KB, and a search cannot tell an id from an argument.
- **Keep the stripped text in the bookmark.** Not built: a worker's 16 MiB of bookmarks would hold 67 histories of 250 KB.
- **Keep the marks' places in the bookmark.** Chosen. The scanner calls back for a string at a given key, with its position, and knows nothing of marks. Old turns cost one join.

Microseconds to read a request of 251 KB and 50 tool calls. Each is the least of 400 reads, and the range is of three alternating runs
on a busy machine. Medians varied twofold there.

| | With a bookmark | Without |
| --- | --- | --- |
| Before marks | 174 to 185 | 1,652 to 1,690 |
| Parse, strip and write again | 1,393 to 1,424 | 2,769 to 2,873 |
| Now, with no marks in the request | 168 to 197 | 1,494 to 1,550 |
| Now | 219 to 236 | 1,768 to 1,870 |

Responses and Messages are translated whole anyway, so their ids are stripped in the translated messages. That was not timed.

## Echoes

An echo serves a loop with no tools. The digests of text ride on the hash chain, so the bookmark has them. A prompt of token ids is searched only
past the call that it extends, from its end, and only for the last 16 replies that it does not start with. A reply that is absent costs a whole search,
so a loop that edits replies pays for up to 16.

An echo need not have the reply's reasoning. The prototype summed all the logprobs, so any long thought made "Done." pass for unique. Engines do not say
where reasoning ends, so such a reply now counts one token from its end for each word of its answer. That is far too few in a language without spaces, which errs toward masking.

### Is 32 bits enough?

`journal/experiments/echoes.py` draws 64 replies of up to 40 tokens for each of 18 short agent prompts, from SmolLM2-135M-Instruct, and keeps those that end.
A cell has the number of replies, then how many were also drawn for that prompt, and for another.

| Bits | Temperature 1 | Temperature 0.6 |
| --- | --- | --- |
| Under 8 | 14: 9, 11 | 61: 57, 60 |
| 8 to 16 | 20: 0, 0 | 94: 36, 22 |
| 16 to 32 | 49: 0, 0 | 202: 0, 0 |
| Over 32 | 498: 0, 0 | 304: 0, 0 |

No reply of over 16 bits recurred, so 32 stays, with a margin for longer runs. The price is that 14% of these replies at temperature 1, and 54% at 0.6, cannot be echoed.
This is one small model. A larger one is surer of itself, so more of its short replies will fall under the threshold and be masked. Two calls of one
rollout with the same reply are never echoed, whatever their odds.

### On real servers

vLLM's default logprobs come before the temperature, so they make a reply look rarer than it is. `journal/experiments/echoes_served.py` draws 8 replies for each of 8 prompts, which makes 224 pairs.
A second vLLM, with processed logprobs and the same seeds, gives the true odds.

| Temperature | Whole replies that pass: vLLM, SGLang | Equal pairs that pass | Worst true odds on vLLM |
| --- | --- | --- | --- |
| 1 | 34 of 38, 25 of 31 | 0 | 1e-11 |
| 0.6 | 19 of 34, 19 of 33 | 0 | 3e-8, or 25 bits |
| 0 | 24 of 56 on both | 84 on both | 1 |

So the threshold stays: 25 bits is still well above the 16 at which replies stopped recurring. No threshold helps with greedy sampling. There an echo rests on the rule that only one call of the
rollout gave that reply. `top_p` and `top_k` raise the odds further, and were not measured, since this vLLM lacks their CPU kernel.

## A link that was given up

Without sketches, nothing tells a second branch of token ids from a prompt whose later turns were pruned. Both start with an older call.
Such a link is now `unresolved`, unless `Rollbook-Parent` names that call. It still proves the call, so a search over a tree pays in split samples and loses no reply to it.
