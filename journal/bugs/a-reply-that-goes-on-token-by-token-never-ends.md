# A reply that goes on one token at a time never ends

**Found by** a model testing the fix for aborted replies with penalties from outside, on vLLM 0.32 and a mock of SGLang 0.5.15.

**How it showed.** After an abort, a reply of 151 tokens with a presence penalty had not ended in 75 s on a full vLLM. On the mock, it ran past its end token, and a made-up user's turn was trained on.

**Cause.** Each token is a request, which waits in the server's queue. And that SGLang looks at the limit before the end token, so it says `length` for every such request.

**Fix.** After 10 s, not counting the longest step, the reply starts again, and for ten minutes the worker's other such replies do so at once. It also starts again once one step has waited through two seconds in which the server's counts of tokens rose, as they do not in a pause.
The reply on the full server then took 22 s, as did the slowest of its neighbours. On SGLang the worker looks for an ending after each step, as it does after an abort.

**Cost.** Longer replies with a presence penalty are drawn again, and counted in `restarts`. On the full server the reply still takes 22 s, where `87efc90`, which always started again, took 7 s.
A step that turns out to be queued loses its place, and so does the new start. Knowing beforehand would take a queue's length, which says nothing just after a pause, when every aborted request comes back. Each step on SGLang takes two more requests to `/detokenize`.

**What failed.** With 30 s, the reply on the full server still had not come in 75 s. With the 10 s alone it took 51 s, which was three waits in the queue. A server with no `/metrics` still costs that.

**Test.** In `tests/engines/test_hard_continuations.py`: `test_a_reply_that_is_too_slow_a_token_at_a_time_starts_again_and_the_next_does_at_once`,
`test_a_reply_starts_again_if_its_next_token_waits_while_the_server_makes_others` and
`test_a_reply_that_goes_on_a_token_at_a_time_ends_where_sglang_says_length`.
