# Behind a gateway that adds `X-Request-Id`, nothing is saved on vLLM

**Found by** a model testing the engines and dialects from outside.

**How it showed.** A reply of 400 tokens had no save, and nothing was counted.

**Cause.** vLLM prefers that header to the body's name, and answers 200 to an abort of an unknown name. And an abort that got a passing 502 ended the reply's saving.

**Fix.** The worker sends the header too. It goes on asking after a 5xx, and counts `no_abort` once a save has been missed.

**Test.** `tests/engines/test_side_requests.py`, `test_a_reply_that_outlasts_its_aborts_is_counted_as_unsaved` and its neighbours.
