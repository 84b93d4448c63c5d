# An agent that goes on from its unconfirmed first draw is refused, or wrongly linked

**Found by** a model testing the ledger's rules from outside.

**How it showed.** A restored agent had an unconfirmed reply, drew a second sample, and went on from the first. If another restore came in between, it got 410. If the two were equal, it was `verified` to the second, though its mark named the first.

**Cause.** Only the present life was asked whether a second draw had discarded the call, and only if nothing else matched.

**Fix.** Earlier lives are asked too, if this one has that second request. Without that condition, the simulator found an old agent that was served. A request that names such a call is `unresolved`. One that has only its `previous_response_id` still gets 410 after the second restore, since the history has gone.

**Test.** `tests/core/test_lookalikes.py`: `test_an_unconfirmed_reply_whose_request_was_repeated_is_neither_refused_nor_linked_to`, and the test after it.
