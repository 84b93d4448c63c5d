# An old agent that prunes goes on from a discarded reply

**Found by** a model testing the core from outside.

**How it showed.** It got no 410, and was trained on despite `last_call`. With token ids its link was `verified` to its grandparent.

**Cause.** Only an unchanged history was compared with discarded and owed calls.

**Fix.** A changed history is too. It gets 410 if only such a call gave its last reply, and all the earlier replies agree. A prompt of ids must start with a present call and have the whole reply, and no
present one may end much like it. Where such a call is only the likelier source, the request is served as `unresolved`, and its line is left behind unless `last_call` is in it.

**Cost.** One more look into each earlier timeline's index, for an unresolved request after a restore. A grave or an archive keeps too little of a discarded reply to know it in a changed history.

**What failed.** A 410 for any reply that only a discarded call gave would end a restored agent whose side call has "Yes." as an example. The first fix asked only that the last two
replies agree, and a tester ended a restarted agent whose worked example ends as its discarded run did. Turns that a request had before any call gave them now count as the harness's.
Another ended an agent that cut a new reply down to the discarded one, so there is no 410 while a childless call has answered the same earlier replies.
That let through an old agent that spoke before its copy had gone on. So the question is put again at the ending: if the line of `last_call` went on from that call's reply as it was, and no other could have
been edited into the discarded one, the old agent's line is left behind. In 1,300 random stories this mended two and harmed none. [Other old agents](old-agent-with-a-cut-or-equal-reply-is-trained-on.md) still get through.

A tester then got such an agent trained on after a second restore, and after its copy dropped a reply and asked again. The ending now asks about the calls of every timeline after the discarded reply's.
A draw that the agent passed over counts as the source of an edit only if it begins like the discarded reply, and an edit can only be of an earlier reply. The price is that a fork is left out if it strips
such a draw's reasoning and is left with the very discarded reply. In 30,000 random stories this mended 138 and harmed none.

With a window and a closing turn that the loop drops, only the reply itself shows the old agent. It is believed if its first line has 16 bytes, or if it has 12 tokens and no reasoning, since the ledger keeps no more of its text.

**Still open.** A reply of a few words may be a side call's example, and both send the same: `test_a_reply_of_a_few_words_is_an_old_agents_just_if_it_is_no_example` has the two runs. A reply with reasoning and a short first line counts as such a one.

**Test.** `tests/core/test_changed_histories.py`, `test_an_old_agent_with_a_clock_is_left_behind_whatever_its_copy_meets`, `test_one_that_speaks_before_its_copy_goes_on_is_left_behind`, and `test_an_old_agent_that_is_past_the_checkpoint_is_not_trained_on` and those after it.
