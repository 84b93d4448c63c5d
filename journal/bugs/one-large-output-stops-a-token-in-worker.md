# In token-in mode one large tool output stops its worker

**Found by** a model testing limits and bad input from outside.

**How it showed.** An agent printed a 40 MiB log that spelled `<|im_end|>` once. The worker grew by 7 to 8 GiB and was fenced, and other rollouts got 503s.

**Cause.** One thread tokenises for all rollouts, in order of arrival, and some text costs a second and 150 MiB for each MiB. All of it was tokenised before the
engine could say that it did not fit.

**Fix.** Text of over half a MiB is first counted in pieces of 65,536 characters, and refused once it passes the model's context. Over 8 MiB is refused at once.
Each rollout has one place in the queues. Texts under 128 KiB, under 1 MiB and longer have a thread each, which share one tokenizer, so nothing changes that tokenizer
once it is loaded. Decoding lets go of the GIL, as encoding does. Beside a prompt of 7 MiB on a real worker, the slowest small call took 0.5 s, where it had taken 8.0 s (one run each, on a busy machine).

**Cost.** Long text that fits is tokenised twice. Prompts of over 1 MiB still wait for one another, which bounds their memory.

**Test.** `tests/engines/test_chat_defaults.py`, `test_text_that_cannot_fit_is_refused_before_it_is_tokenised_whole` and
`test_one_rollouts_calls_do_not_all_go_before_anothers_at_the_tokenizer`, and `test_a_long_prompt_that_fits_holds_up_no_other_rollout`.
