# In chat mode, a file that spells a control token gets that token

**Found by** a model listing known bugs.

**How it showed.** A tool's result with `<|im_end|>` in it ended its turn in the prompt, and could open a system turn.

**Cause.** A chat endpoint tokenises its template and the messages as one text.

**Fix.** The worker learns the template's tags from two renderings through `/tokenize`. If a message has one, it puts a number of twelve digits inside it, after its last letter, where tokenizers split text anyway.
A request for one token gives that prompt's ids. The worker takes the number's ids out, checks that no trace is left, and sends the rest as `input_ids` (SGLang) or in `kv_transfer_params` (vLLM).
On vLLM 0.32 with Qwen3's template, a result that spelled six tokens added none, read as it was written, and gave the same ids after an abort. SGLang 0.5.15 and 1.0.1 were read, and a mock was run.

Beside an image, vLLM ignores the ids and SGLang would lose the image. Some servers always ignore them. So the messages that go with the ids have a zero-width space where the number was, in each spelling that `/tokenize` makes one token of.
Whichever the server reads, no control token comes of it, and the worker need not know which. It [takes the space out of the reply](the-invisible-mark-changes-more-than-it-should.md).
On vLLM 0.32 with SmolVLM-256M, a user's message that spelled three tokens beside an image added none. Asked to repeat the text, the model gave the agent exactly that.

Still open: there the model reads a character that the agent did not send. Without `/tokenize` the request goes as it is.
And beside an image, a token that a user quotes stays a token unless the template writes it, since the same request may mean it as a vision model's task.

At first, a `thinking` part in a message passed for an image, and the patterns missed Gemma 4's `<|"|>`. A model testing the fix found both, and both are fixed.

**Cost.** Searching a request of 258 KB took 0.5 to 1.0 ms of CPU on a busy machine. Each call whose history has such text takes a request for one token, which waits in the server's queue and fills its prefix cache a second time, and five small questions.
In `drill bench` at `99939e8`, where no request has a tag, the searches took 0.48 ms of a call's 10.1 ms of CPU, over 5,973 calls of 129 KB on a machine with a load of 80.
That is 5%, of the 13% by which that figure rose after `dfac117`. Where the rest went was not found.
A worker that sees any tag asks six questions a minute. A rollout that has such text and lives through the upgrade starts a new sample.

**What failed.** Without `/tokenize`, marking whatever is spelled like `<|im_end|>`. That changed ordinary text, such as Mathematica's `<|a->1|>` and a harness's `<|COMPLETE|>`, and was undone. Only the tokenizer tells the two apart.
The rest failed on paper. Neither `/tokenize` has a switch that keeps such text plain. vLLM's lacks `tool_choice` and `documents`, so its prompt may not be the chat endpoint's.
vLLM's route for ids and images would need a second way to generate and parse every such reply.

**Test.** `tests/engines/test_spelled_tokens.py`. Expected to fail: `test_beside_an_image_the_model_reads_the_text_with_no_mark`, `test_beside_an_image_a_token_that_a_user_quotes_stays_text` and
`test_a_control_token_stays_text_behind_a_gateway_that_does_not_tokenise`.
