# A held reply whose acknowledgement is lost is dropped from its checkpoint

**Found by** a timed run at 40,000 rollouts, and then by a model that dropped only the clients' acknowledgements.

**How it showed.** Agents read their held replies at the reopening. The checkpoint had them neither as rows nor as unconfirmed, and the ledger said
`abandoned`.

**Cause.** The shard took silence after a held send for proof that the client had not stayed, and dated any doubt about a held send from the next
epoch. The simulator's oracle had been changed to allow that.

**Fix.** A held send is settled like any other. Silence leaves it `in_doubt`, and silence or a reset makes it unconfirmed in its own checkpoint. A
quote, receipt or ack before the seal makes it a `held` row. The oracle demands this.

**Cost.** More unconfirmed calls: a client that vanishes in the last second before a reopening now leaves one, until its retry or the trainer's word.
After a restore, a surviving old agent that quotes such a reply is served, as with any unconfirmed call, where it got a 410.

**Failed attempts.** We considered keeping the socket alive until a late acknowledgement comes. The kernel's timeout would have to be raised in steps,
and it starts again at any partial progress, so a frozen worker's kernel could then send in a later pause.

**Test.** `tests/sim/test_held_replies.py`, `a_held_reply_is_read_and_its_acknowledgement_is_lost`, and `tests/races/test_clients.py`.
