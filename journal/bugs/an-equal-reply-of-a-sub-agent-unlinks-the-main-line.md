# A sub-agent's equal reply unlinks the main line

**Found by** a model that compared two releases on real processes.

**How it showed.** The main line got "OK.", a sub-agent went on from there and got "OK." too, and the main line's next call was `ambiguous`. After a checkpoint, that breaks the promise that a rollout's first new call has its link.

**Cause.** The same bytes come from a sub-agent that drops the turns between its two replies, so the rule for cut histories called the link unknown.

**Fix.** In both runs the client has the first reply, since the second call descends from it, and the history is exactly that call's prompt and reply. So the link is right in both, and the same replies are trained on as before. A look-alike that does not descend from the match still makes the link `ambiguous`.
Dropping the rule for windows altogether would have been less code. But then nothing would show that the client has the matched reply.

**Beside it.** A history that equals one draw was verified to it even if `Rollbook-Parent` named another, though the manual gave that header as the remedy. It is now `ambiguous`, and only the named reply is proven.

**Tests.** In `tests/core/test_links.py`: `test_a_sub_agents_equal_reply_does_not_unlink_the_main_line`, which takes the place of a test that demanded the opposite for the same bytes, and `test_a_history_that_equals_another_draw_than_the_named_one_is_not_verified_to_it`.

**Undone,** but for the part on `Rollbook-Parent`, since it [gave a wrong link](a-window-is-verified-to-its-own-earlier-call.md).
