# `include_reasoning: false` gets a 502

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** The call failed with `no_token_ids`, after its whole reply was generated.

**Cause.** vLLM withholds token ids and logprobs with the reasoning.

**Fix.** The engine is asked for the reasoning, and the worker leaves it out.

**Cost.** Such a request is parsed once more.

**Test.** `tests/engines/test_continuation.py`, `test_reasoning_is_left_out_here_since_vllm_would_leave_out_the_tokens_too`.
