# A timed run's checkpoint lacks three held replies that were read

**Found by** `drill scale` at 96ce2f22: 40,000 rollouts on 16 hosts, on virtual machines with heavy CPU steal, and no injected fault.

**How it showed.** Promise 1 failed with three `missing`, all in the eighth of 21 checkpoints, which had 20,207 held rows. Their clients read them 0.55, 0.94 and 1.50 s after the commit was sent.

**Cause.** Most likely, their acknowledgements did not arrive for 3 s, and the checkpoint [rightly](../../docs/promises.md#what-tcp-can-show) named them as unconfirmed. That is not proved, so the run stands as failed.

The record shows:

- Two of the three were `in_doubt` 1.0 s after the commit, until the trainer acked them. A lost worker's doubt would have refused this commit, so those doubts were of silent clients.
- The checkpoint counted 4 unconfirmed calls at the prepare and 8 at the commit. That count did not change in 17 of the other 20, and rose by 1, 1 and 3 in the rest.
- The commit took 3.8 s, where the others took 0.9 to 2.3 s. A worker waits 3 s for an acknowledgement.
- No quote or ack came in time to make a row. The first was sent 0.13 s after the commit had answered.
- All three ended as `delivered`, and each is the parent of its agent's next call. No reply was lost.
- They left three different hosts, which logged no trouble then. In the next 5 s, clients had 127 connections closed by a worker, and 13 connects time out.

It does not show:

- That these three are among the 8. The drill read the unconfirmed calls only of rolls and of the restored checkpoint.
- That the third was ever `in_doubt`. Its agent quoted it 0.84 s before the other two were seen so.
- Why the acknowledgements were late or lost. With six machines of agents (22 records, less 16 hosts), the three rollouts' numbers fall on one machine. It did not freeze for the whole 3 s, since it read the replies.

**Fix.** None to the system. The drill now reads every checkpoint's unconfirmed calls and rollouts, and checks them. A violation says if its call is among the unconfirmed.
No excuse was added: with no fault declared, such a run still fails, since a worker that overlooked an acknowledgement would look the same.

**Since.** We [reproduced it](../lost-packets.md). A commit now waits 10 s, and the drill's sockets tell the two cases apart.

**Cost.** Two more listings for each checkpoint, and their checks, after the agents stop. Not measured at this size.

**Test.** `tests/drill/test_evidence.py`, `test_a_held_reply_that_was_taken_and_is_no_row_fails_and_says_if_it_is_unconfirmed`, and `tests/drill/test_scale.py`. [An earlier bug](held-reply-with-a-lost-acknowledgement-is-dropped.md) has the tests of a lost acknowledgement.
