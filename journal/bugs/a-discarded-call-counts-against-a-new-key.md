# A discarded call counts against a new key

**Found by** a model that checked its record of clients' requests.

**How it showed.** A restored agent with a new key sent its turns with another prefill than the old agent had. Its first link was `unresolved`, and three short replies were masked. Another cut the start off its reply, so that it equalled a discarded one, and got 410.

**Cause.** The rules for prefills and token ids allowed for an edit of a discarded or owed reply, which a new key cannot have. The rule for refusals knew only a cut at the end.

**Fix.** Those replies count only for a request that an old agent may have sent. A new key is served if this life has sent any reply to that prompt.

**Test.** `tests/core/test_links.py`: `TestAReplyThatOnlyAnOldAgentCanHaveEdited` and `test_a_new_key_is_served_whatever_edit_made_its_reply_equal_the_discarded_one`.
