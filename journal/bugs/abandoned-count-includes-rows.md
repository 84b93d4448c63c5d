# `counts.abandoned` counts calls that are rows, or in doubt

**Found by** two models testing checkpoints from outside.

**How it showed.** A commit of two calls said 1 delivered, 1 unconfirmed and 2 abandoned.

**Cause.** A worker counted every request that was not taken, replays and silent sends included.

**Fix.** It counts neither. A send that is reset, and then proven before the seal, is still counted, since its worker never hears of the proof.

**Cost.** None.

**Test.** `tests/sim/test_held_replies.py`, `the_client_of_a_replay_leaves_in_the_pause` and `a_held_reply_is_read_and_its_acknowledgement_is_lost`.
