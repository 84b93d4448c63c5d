# A sliding window is verified to its own earlier call

**Found by** an outside reviewer, a model, which ran an earlier release's test.

**How it showed.** An agent got the reply "ls" twice, and its window dropped the turns between. Its next call was `verified` to the first "ls", though it went on from the second.

**Cause.** [An earlier fix](an-equal-reply-of-a-sub-agent-unlinks-the-main-line.md) took no descendant of the matching call for a look-alike, so that a main line kept its link after a sub-agent's equal reply.
It argued that the client has the first reply either way. But a parent is the call that the agent went on from, and both agents send the same bytes. Two tests of "never wrong" were turned round to fit it.

**Fix.** That exception is gone, so the tie is `ambiguous`. The two tests are as they were before it.

**Cost.** The main line's sample splits after such a sub-agent. It loses no turn, since both candidates lead back to the first reply. `Rollbook-Parent` or a tool call's id keeps the link.

**Tests.** In `tests/core/test_links.py`: `test_a_window_that_comes_to_equal_an_earlier_history_is_not_verified_to_it`, `test_no_window_over_any_run_of_two_replies_is_verified_to_another_than_its_last` and `test_a_sub_agents_equal_reply_splits_the_main_line_and_costs_it_no_turn`.
