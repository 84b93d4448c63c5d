# The parent of a prompt of token ids

A chat request says where its last reply ended, so the worker hashes that much and the shard looks the hash up. A list of ids does not say. Somebody has to try
the lengths of the rollout's earlier calls against it. The options were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| Send the prompt to the shard | 200,000 ids are 1.2 MB, on the keeper that every other rollout of the shard waits for |
| Hash in blocks, as a prefix cache does | A reply ends inside a block, and the tail would still have to be compared |
| The shard answers an arrival with the lengths that it wants hashed | It needs a second kind of arrival in the protocol, with its own repeats and late copies |
| The worker guesses from its last reply | It cannot know of a twin that another worker gave, so the link could be wrong |
| **The worker reads the rollout's digests first, and names the parent** | It costs a round to the shard, and work for each earlier call |

The read needs no new rule, because a client has a reply before it asks again, so the list always has the true parent. The arrival then names that call as
`previous_response_id` does, and repeats, restores and evidence work unchanged. The digests are those that each call's basis already had, so token ids can also continue a chat call.

The longest match is not always right. With equal prompts, one reply can be the start of another, as when `max_tokens` cut it. A prompt that has the longer one has both,
and the client may have had either. So a match counts only if every other ends inside its prompt, and
[no later call's prompt is there without its reply](bugs/verified-to-the-grandparent.md).

A grave keeps four bytes of each reply's hash, which cannot be found in a prompt without a length. It keeps the length too, as one more echo.

`/generate` is translated into a text completion rather than passed on. It then works in front of vLLM, and there is one path for checks and aborts.

## Cost

Medians of 20 calls in ms, from one run of `journal/experiments/token_ids.py`: three hosts on one machine with a load of about 15, so they are noisy. Replies echo the prompt.

| Ids | Calls before it | Through rollbook | The stub alone |
| --- | --- | --- | --- |
| 250 | 30 | 12.9 | 2.8 |
| 4,150 | 30 | 12.5 | 3.6 |
| 32,150 | 30 | 21.2 | 9.5 |
| 200,150 | 30 | 93.8 | 61.4 |
| 5,100 | 1,000 | 35.4 | 5.3 |
| 20,100 | 4,000 | 63.0 | 7.2 |

The ids are never made into Python integers. Each earlier call adds 10 to 20 µs, which is why a rollout of over 4,096 calls is not listed whole.

## Long rollouts

There the shard first answers with the places at which its calls' prompts and replies end. The worker takes its prompt's digest at each, and asks again. The shard looks those up, the longest
first, and sends the longest match, its rivals, any later call whose prompt is there, and the latest of its thread. The worker's rule is the same for either list, and a test compares the two on random rollouts.
It is still only a read, so it needs no new kind of arrival.

In one process on a busy machine, with threads of 50 calls and a prompt of 5,000 ids, the shard took 0.6 ms and the worker 7 ms at 50,000 calls, against 6 and 23 ms for the whole list of 4,000.
Building the index took 97 ms at 20,000 calls and 290 ms at 50,000, once each time that such a rollout comes into a leader's memory.

## The rules in full

| The prompt | Its link |
| --- | --- |
| Starts with the prompt and reply tokens of calls that the client may have received | `verified`, to the longest of them. That may be a chat call |
| The same, but a second one ends inside the longest one's reply, or at its end | `unresolved`, as `ambiguous`, since the client may have had either |
| The same, but a call with another prompt has already gone on from that one, and this agent may have its reply, even an unconfirmed one | `unresolved`, as `no_match`, since the rest may hold a later reply. It still proves the call that it starts with |
| Either of the last two, with `Rollbook-Parent` naming a call that it would link to | `verified`. So a search over a tree should send the header |
| The longest is a call that a restore or a rewind discarded | The call gets 410 `discarded_history` |
| Extends no call, and the rollout has had no reply yet or a root had the same prompt | `root` |
| Extends no call otherwise | `unresolved`, as `no_match` |

A pruned prompt still proves each of the last 16 replies that it holds whole, end token included. That excludes replies that are likely, were cut by length or were in their own prompt.

| A request that is refused | Why |
| --- | --- |
| A prompt of text, embeddings or images, `suffix` or `truncate_prompt_tokens` | The parent and the sample rest on the very ids that were sent |
| Several prompts, `n` or `best_of` above 1, or beam search | A call has one reply, which is a draw from the model |
| `echo`, `prompt_logprobs` or a `logprob_start_len` inside the prompt | Only the reply's logprobs are recorded |
| At `/generate`, any other extra output, such as `top_logprobs_num` or hidden states, or a null `max_new_tokens` | A text completion cannot give it. Routed experts are in the samples |
