# An unconfirmed call's key is replayed another key's reply

**Found by** a model testing the ledger's rules from outside.

**How it showed.** Of two samples with a key each, the second was unconfirmed. After a restore, its retry got the first one's reply.

**Cause.** Keys were looked for only among listed calls, so this one passed for a key that a restored agent had made anew.

**Fix.** A key that an unconfirmed call has makes a new call.

**Test.** `tests/core/test_restored_agents.py`, `test_the_key_of_an_unconfirmed_call_is_not_replayed_another_keys_reply`.
