# A prompt of ids loses its parent if its new turn is another call's reply

**Found by** a model testing the connectors from outside.

**How it showed.** A main agent that was given a sub-agent's report as a user's turn lost three of four links.

**Cause.** The fix for pruned prompts took any later reply in the prompt for the one that it goes on from. A user's turn ends in the same token as a reply.

**Fix.** Only replies that descend from the matched call count. A sub-agent that forks the main history still leaves the link unresolved, since a pruned history looks the same.

**Cost.** The shard's list of replies names each one's parent.

**Test.** `tests/core/test_quotes.py`, `test_ids_whose_new_turn_is_another_threads_reply_keep_their_parent`.
