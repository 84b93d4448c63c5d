# A prompt of token ids that goes on from a discarded chat reply is served

**Found by** a model testing the core from outside.

**How it showed.** An old agent went from chat to ids, in a rollout that had been deleted before the restore. Its call was recorded as a delivered
root, where it should get 410.

**Cause.** A grave kept the digest and size of a reply's tokens only for calls of ids.

**Fix.** A chat call's mark has both, and its grave keeps them. Calls that an earlier release recorded still lack them.

**Cost.** About 20 bytes more for each chat call, and 16 bytes in a grave where it was 8.

**Test.** `tests/wire/test_token_lineage.py`, `test_a_discarded_chat_reply_is_found_by_its_echo`.
