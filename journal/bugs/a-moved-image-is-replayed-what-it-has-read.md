# A moved image is replayed replies that it has read

**Found by** two outside testers, both models.

**How it showed.** An agent drew six answers to one prompt, was restored after three, and got those three again. A first patch heeded its last 16 receipts, and best of 32 then got 8 replays.

**Cause.** A restored reply with no child is replayed once to any equal request, since an agent that starts from its disk has lost its keys. An image has not.

**Fix.** A client that has had a reply as another caller sends `Rollbook-Moved`, and is replayed only by key. One that moved before its first reply may be a fresh process with a stale file, so it does not.

**Tests.** `core/test_calling_off.py`, `test_an_image_that_has_moved_is_replayed_only_what_it_asks_for_by_key`; `agent/test_moving.py`, `test_only_an_agent_that_has_had_a_reply_as_another_caller_says_that_it_has_moved`.
