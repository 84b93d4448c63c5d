# The invisible mark changes more than it should

**Found by** a model testing [the fix that added it](a-file-spells-a-control-token-in-chat-mode.md), on vLLM 0.32 and a mock with a real tokenizer.

**How it showed.** The zero-width space reached the agent's command when the model copied a spelling in part, escaped or edited. A reply ran past a stop string that its prompt spelled.
Behind a gateway without `/tokenize`, ordinary text such as `<|a->1|>` was marked. A vision model's task tokens in a user's question, such as `<|box_start|>`, became text.

**Cause.** The mark was taken out of whole spellings only, and the stop strings had none. Where the worker did not know what a spelling was for, it marked it.

**Fix.** The mark is the first of twelve invisible characters that the request lacks. Each one in the reply is taken out, unless the server took the ids, so that the model read none.
Stop strings are sent in both forms. Without `/tokenize` nothing is marked. If that route fails on the question of which spellings are tokens, or in a user's message in a request with media, just the template's tags are marked.

vLLM takes four stop strings, so at first a marked form that would be the fifth was not sent. Such a request now gets a 400.

**Cost.** Behind such a gateway, and for a token that a user quotes beside an image, the older bug is back. A rollout whose history has a mark starts a new sample when it first gets that character from elsewhere.
A model that read the mark cannot write that character of its own accord.

**What failed.** On paper. Leaving a spelling unmarked if it is a stop string would let a file end its turn in every request that stops at `<|im_end|>`.

**Test.** In `tests/engines/test_spelled_tokens.py`: `test_a_mark_in_a_changed_copy_does_not_reach_the_agent`, `test_a_stop_string_stops_a_copy_that_has_the_mark`, `test_any_other_request_is_sent_once_and_as_it_is`,
`test_ordinary_text_gets_no_mark_if_the_server_does_not_say_what_is_a_token` and `test_beside_an_image_a_user_may_set_a_task_with_tokens_but_not_end_the_turn`.
