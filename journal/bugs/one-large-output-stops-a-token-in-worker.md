# In token-in mode one large tool output stops its worker

**Found by** a model testing limits and bad input from outside.

**How it showed.** An agent printed a 40 MiB log that spelled `<|im_end|>` once. The worker grew by 7 to 8 GiB and was fenced, and other rollouts got 503s.

**Cause.** One thread tokenises for all rollouts, in order of arrival, and some text costs a second and 150 MiB for each MiB. All of it was tokenised before the
engine could say that it did not fit.

**Fix.** Text of over half a MiB is first counted in pieces of 65,536 characters, and refused once it passes the model's context. Over 8 MiB is refused at once.
Each rollout has one place in the thread's queue.

**Cost.** Long text that fits is tokenised twice. A prompt that fits still takes its turn in one piece, which is up to 8 s if the context has room for 8 MiB.

**Still open.** Other rollouts wait for that turn. A second thread needs a second tokenizer, which would cost every worker its memory, or else be loaded with the
event loop stopped. `test_a_long_prompt_that_fits_holds_up_no_other_rollout` is expected to fail.

**Test.** `tests/engines/test_chat_defaults.py`, `test_text_that_cannot_fit_is_refused_before_it_is_tokenised_whole` and
`test_one_rollouts_calls_do_not_all_go_before_anothers_at_the_tokenizer`.
