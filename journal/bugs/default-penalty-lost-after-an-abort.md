# On SGLang the model's own repetition penalty is reset by an abort

**Found by** a model testing engines and dialects from outside.

**How it showed.** With a default of 1.25, 5 of 13 logprobs differed from those of a reply that was left alone.

**Cause.** SGLang's chat endpoint takes that default from `generation_config.json`, and penalises only what a request itself generated. The worker saw only a
penalty that the request named.

**Fix.** No route shows the default. So the worker asks for 64 greedy tokens twice, with the default and with no penalty. If four fifths of the repeated tokens
move the same way, or it cannot tell, the reply starts again.

**Cost.** Two short generations for each worker and server: once an hour with no penalty, and once a minute with one. Replies of such a model start again, which
favours short ones. It is a test of signs, tried on no real SGLang, so noise could hide a very small penalty or restart a reply for nothing.

**Failed attempts.** Restarting whenever the server takes the model's defaults was considered. That is SGLang's own default, so no chat reply would ever go on.

**Test.** `tests/engines/test_continuation.py`, `test_on_sglang_the_models_own_penalty_keeps_a_reply_from_going_on`.
