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
