# One sample's request is replayed another's reply, or discards it

**Found by** models testing the clients and the core from outside.

**How it showed.** Two samples of one request had their own keys. A worker died just after sending the first, and the second was replayed the same
reply. After a restore, one key's retry discarded the other's unconfirmed reply, and the agent got 410 when it went on from that.

**Cause.** Any equal request matched a call that was in doubt, cut off or unconfirmed, whatever the keys.

**Fix.** Another key's call is replayed only if a restore gave it its state, since only then may an agent have lost its keys. An unconfirmed call is
discarded only by a new call that may be its own client's.

**Cost.** A client that draws a new key for each try no longer settles a lost worker's doubt by asking again. The doubt waits for the trainer's word
or `on_doubt`.

**Test.** `tests/core/test_repeats.py`, `test_a_reply_that_may_have_arrived_goes_to_no_other_key`, and `tests/core/test_restored_agents.py`,
`test_one_samples_request_does_not_discard_anothers_unconfirmed_reply`.
