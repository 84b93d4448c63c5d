# A request from before a rewind was listed after it

**Found by** an outside record, once in about 220 rewinds of one run with faults. **Not fixed, and not yet reproduced.**

**How it showed.** A memory image's request reached a worker that was starting, and its client left. The rollout was rewound 2 s later, with `old_keys="serve"`. Its listing then had that call as `abandoned`, with an `arrived_at` from before the rewind. It never reached the model.

**The likely cause.** It was that worker's first call since it joined, so it had waited for the worker. With old keys served, nothing tells it from a call of the new life.

**A test to write.** Freeze or restart a worker, send it a call, rewind with `old_keys="serve"`, and let the worker go on. Try it with a client that stays, too, since that call could become a row.
