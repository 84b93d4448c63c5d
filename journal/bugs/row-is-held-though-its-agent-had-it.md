# A row is `held`, though its agent read the reply before the close

**Found by** the simulator, as seeds 920081545 and 922260427 at `8dc032c`, and shown on real processes by a model.

**How it showed.** A client read a reply, and its acknowledgement was lost. An equal request's replay was held and sent at the reopening, and was not
acknowledged either. A quote then made the call a row, of kind `held`. After a restore it is `owed`, so a `finish` with no quote or `last_call` drops it.

**Cause.** A quote proves that one of the sends arrived, and the row takes the later one's stamp.

**Fix, for the part that shows.** A replay whose end never left the worker's machine no longer changes the stamp.

**Still open, with no fix possible.** If instead the first send is lost and the replay is read, the cluster sees the very same, and `held` is right.
That is so whether or not the replay is acknowledged, and on real processes it was. Answering `delivered` would then train on a reply that no snapshot has. Answering `unconfirmed` would leave out, in both runs, a call that must be a row.

**Test.** `tests/sim/test_known_bugs.py`, `test_a_reply_that_was_sent_twice_has_the_kind_of_the_send_that_arrived`, has both runs, in a pause and in a roll.
`tests/core/test_verdicts.py`, `test_a_replay_that_never_left_does_not_make_a_quoted_reply_held`, has the part that is fixed.
