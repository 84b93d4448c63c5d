# An aborted reply with a penalty, an image or a grammar is drawn again

**Found by** a model listing known bugs.

**How it showed.** Such a reply started again after each weight update, which favours short ones.

**Cause.** The rest of a reply was asked for with a prompt of ids. An engine counts only its own output toward a penalty or a grammar, and ids carry no image.

**Fix.** In part.

- A frequency penalty becomes a `logit_bias`. A presence penalty would count twice for a token that came again, so that reply goes on one token at a time, [for a while](a-reply-that-goes-on-token-by-token-never-ends.md).
  vLLM applies its repetition penalty after a bias, so this needs that to be 1.
- On vLLM, images go to `/inference/v1/generate` with the prompt's ids before expansion. SGLang gets the text so far as an assistant's turn. Either way, the
  prompt's ids in the answer must be the right ones.
- A grammar goes on while it has nothing to remember: in a thought, or on vLLM before a strict tool's trigger.

`tests/engines/real_aborts.py` aborted each kind up to eight times on vLLM 0.32 with SmolVLM-256M. Each greedy reply had the tokens of one that was left alone, with logprobs
within 0.00002 and no restart. That model closes no thought, so a grammar that wakes after an abort was tested only against a mock. SGLang 0.5.23 was read, and not run.

**Cost.** With a presence penalty, each token after an abort takes a request with the whole prompt. With images, each abort costs one or two tokens more.

**What failed.** Inside a grammar no fix is known. Both engines feed a grammar only what they sample. vLLM's `trace_decode_token_ids` forces earlier tokens, but refuses
grammars, `bad_words` and thinking budgets, and ends the reply with them. The rest of a JSON schema, as a grammar of our own, would have to match each backend's rules for whitespace, or it would sample
otherwise. Drawing again with the same seed repeats the reply only until the new weights first disagree. Refusing selects in the same way, since the agent then asks again.
Passing on vLLM's rendered images would bring their tensors through the worker.

**Test.** `tests/engines/test_hard_continuations.py`. What is left is `test_no_aborted_reply_is_drawn_again` in `test_continuation.py`, which is expected to fail.
