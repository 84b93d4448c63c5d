# A twin that no snapshot has costs a restored agent its links and replies

**Found by** two models testing from outside.

**How it showed.** After a restore, a seeded agent that prunes its history lost all six replies that it made again, despite a new key, `last_call` and `one_agent`.
Another's first link was `ambiguous`, and that reply was masked, because an equal reply had been held in the checkpoint or sent after it.

**Cause.** Histories and echoes were matched against discarded and owed calls before the shard had worked out whether an old agent could be asking.

**Fix.** The sender is decided first. For a new key, or a URL with the timeline, such a twin never vetoes a present match. For any other sender the link stays `ambiguous`, but a twin with the very same prompt no longer costs the proof.
The oracle had the same exception, and now requires these proofs.

**Test.** `tests/core/test_lookalikes.py`, `TestATurnThatIsDoneAgain`. `tests/core/test_links.py`, `test_a_lookalike_that_no_snapshot_has_costs_no_reply_and_no_new_key_its_link`.
