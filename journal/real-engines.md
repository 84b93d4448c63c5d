# What real servers do unasked

Our mocks were written from the engines' source. Then vLLM 0.36.0 and SGLang 1.0.1 were run on a CPU with SmolLM2-135M-Instruct, and a greedy reply
that was aborted was compared with one left alone. Most faults had one cause: we judged a generation by its request, and servers add to requests.

| Seen | Choice | Afterwards |
| --- | --- | --- |
| vLLM ignored our ids at `/render`, so the rest had no grammar, and called a tool that was not offered | Take the settings from `/render`, and put the ids in ourselves. Only requiring the flag would have left the default wrong, and starting again wastes the tokens | The same tokens, and no restart, with no flag |
| That route writes NaN as -9999. A sample had 14 junk tokens | A token sampled at -9999 is a failure. We had read it as minus infinity, at which nothing is sampled either | 502 |
| With a default `presence_penalty`, 31 of 60 tokens differed | Read the defaults from `/render`, or from `/v1/responses`, which repeats them and needs no flag. They then count as the request's | 0 of 60, in both modes |
| SGLang's route for parsing crashes for GLM, so the call got 503 | Try the route at the abort | 200, with one restart |
| Each aborted call asked `/server_info`. The last of 60 went on after 7.4 s | Calls share one asking | One request, and 0.8 s |
| Token-in mode split later turns unlike SGLang | Compare a hard text with `/tokenize`, and take the reading of the tokenizer that agrees. Having the server render every turn costs it about 200 ms at 60,000 tokens | The server's ids on both engines |

## Does SGLang make a grammar of these tools?

A parser or an environment variable decides, and no route tells. The answer is needed at an abort, and for each span, since logprobs come after the mask:
one token was recorded at -0.07 where the model gives -9.83.

| Option | Verdict |
| --- | --- |
| A list of parsers | It misses the variable, and the next release |
| A setting of ours | Wrong by default |
| Always assume one | Every aborted call with tools starts again |
| Probe | Chosen |

A grammar allows nothing after an end token. So we force three with `logit_bias` and `ignore_eos`. A plain server gave `[2, 2, 2]`, and both the strict level and `glm47` gave `[2]`.
A grammar that waits for a thought to end would look like none, so a first request with a `regex` is the control. If that fails, the answer is "unknown", which an abort takes for yes.

It costs at most six tokens a minute for each worker and way of offering tools. A call pays one look-up. Searching its body for `strict` was rejected, since the parsed tools are cached already.

## Stopping SGLang

It looks at a connection every 4 s. In one run it made 39 tokens for a client that had left 5 s before a pause ended. Each generation now has a `rid`, for `/abort_request`.
A header would have left the body alone, but SGLang reads it only under an environment variable.

We guessed from the route's declaration that it was open. The real server answered 401: it wants the admin key, which its ordinary routes do not take in place of an API key.
So `admin_api_key` is a setting, and goes to that route alone. Without it, only tokens are wasted.

## Rust front ends

SGLang's gave no token ids in chat mode. With a new cache salt it also reused 299 of 300 cached tokens, so it is refused in both modes.
vLLM's ignores a prompt of ids at its chat endpoint and parses nothing on request, so the doctor fails it in chat mode.

## The finer rules of talking to an engine

A server that does not answer within 2 s passes, so run the doctor once they have loaded.
One that turns out to have another model is `failing`. If the servers have never all agreed, every call gets a 503.

Name the servers themselves, since rollbook can judge only the health of those that it knows. `rollbook doctor` notices a router, and prints the command that replaces it.

Before a mock engine, `sglang-router` 0.3.2 did not work in either mode, since it passes no token ids. `vllm-router` 0.2.0 worked, but needs `--disable-circuit-breaker`: a pause of 3 s otherwise stopped calls for 58 s more.

A reply is served and recorded only if it came to its own end: `stop`, `length`, `tool_calls`, `function_call`, `content_filter` or
`repetition`.

| The server | The call |
| --- | --- |
| returns a logprob that is null or above 0.0001, as with `--logprobs-mode raw_logits`, or ids, logprobs, usage or experts that differ in number | 502 `bad_upstream_reply` |

With `parallel_tool_calls: false`, vLLM serves only a reply's first call, though the model may have written more. The worker then cuts the reply before the second call, for the agent and the sample alike, so it has no end token to train on.
Token-in mode does the same on either engine.

If the worker cannot tell where the first call ends, the agent gets all of the calls. In chat mode that takes one more draw, which counts in `restarts`. SGLang's chat endpoint always serves every call.

An engine's chat endpoint would turn the `<|im_end|>` in a file into the token that ends a turn. The worker keeps such text as text.

| In | What stays text |
| --- | --- |
| A tool's result | Anything that begins with `<\|` and ends with `>`, and any tag that the template writes, such as `</tool_response>` |
| A user's message, or a call's arguments | The first kind, and the tags around a turn. Harnesses use `<think>` and `<tool_call>` in their instructions |
| An earlier reply's text | The tags around a turn, unless `skip_special_tokens` is false |
| A system message, or a tool's description | Nothing |

Beside an image, `echo` or `truncate_prompt_tokens`, or on a server without `/tokenize`, the model and the sample get an invisible character inside each such spelling. The agent never sees it.
A stop string that spells a token then counts twice, and over four get a 400. A user's message may still place its media with a token such as `<|image_pad|>`.

| `outcome` | Why it started again |
| --- | --- |
| `grammar` | The abort fell inside a `response_format`, a `strict` tool, a forced `tool_choice` or another grammar. Servers also make one of any tools: vLLM with `parallel_tool_calls: false` or `--tool-strict-level`, SGLang with `SGLANG_TOOL_STRICT_LEVEL`, and both with some parsers |
| `sampling` | A `presence_penalty`, which takes one request for each token, did not finish in about 10 s. Or a setting would treat the earlier tokens as prompt: `bad_words`, a thinking budget, or a `repetition_penalty` on SGLang or beside another penalty. The model's default counts, so pin `repetition_penalty=1` if you want none |

Give a running cluster its whole new list with `book.set_engines([...])`, `rollbook engine set` or `PUT /v1/engines`.
Once that has answered, no new generation goes to a server that is not listed. Those under way on a removed server finish there, so
wait for them before you stop it. Only that server's rollouts, and a fair share for each new one, change servers.

The list lasts through restarts and restores, and is in no checkpoint or archive. A later edit of `upstreams` replaces it at the next restart.
A password in a URL is stored with the list and never shown. A server that is listed again without its password keeps it.

An engine may keep its prefix cache through an update. So each generation has a `cache_salt`, made from the cluster, the timeline and the version that the trainer had set
when its rollout first called. A new rollout then reads nothing that older weights computed. **Call `set_weights` at each update,** even if the engines report their own versions.

A rollout keeps its salt, and so its cached history, until a restore or a rewind. To have that history computed again, clear the engines' caches at the update.
An agent's own `cache_salt` is hashed into the rollout's. A router must pass the field on.

There is one row for each prompt and reply token but the last. From vLLM the shape is (tokens, layers, top-k). SGLang
sends no shape, so it is (tokens, layers x top-k). Tokens shared with the parent keep the parent's experts, which are
the ones that sampled them. If an aborted answer lacks its experts, its tokens get those that the new weights choose.

## When the hub lacks the model

**The problem.** One day the hub answered 404 to SmolLM2's download, and both parts of CI that need a model failed before their first test.

| Option | Outcome |
| --- | --- |
| Skip those parts | CI would pass with no real engine or trainer tried |
| Ask for the same model's files one by one | Landed for some minutes, and reverted. A 404 says that the model is not to be had there |
| DistilGPT2 with a chat template and two new tokens, taught the tests' three replies | After 21 steps and two minutes, the new end token still had a probability of 0.002 |
| The same, with those tokens taking the embeddings of `###` and a bar | **Chosen.** Seven steps and 45 s of one core. Every test of `test_usual.py` passes unchanged |

SmolLM2 is still used wherever its download works. The trainers' toy model needs only a tokenizer, and now always has that one.
Many tests of formats load SmolLM2's tokenizer, which the hub went on serving, and have no stand-in.
