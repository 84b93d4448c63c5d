# An old agent's quote takes a held reply from the restored one

**Found by** the simulator. It was listed as an assumption.

**How it showed.** A reply was sent before a pause, and again at the reopening. After the restore an old agent quoted it. The restored agent then asked for it, and got a new reply.

**Cause.** Any quote ended the replay that a restored call is due.

**Fix.** A call remembers that only requests which may be an old agent's have quoted it. A new key, or a URL with the timeline, is then still replayed it.
If both agents have one key, the same requests come from one agent that draws a second sample, and a replay would give it one reply for two. That stays an assumption.

**Test.** `tests/core/test_restored_agents.py`, `test_an_old_agents_quote_takes_no_held_reply_from_one_with_a_new_key`.
