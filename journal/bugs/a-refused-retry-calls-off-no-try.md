# A retry that is refused unread calls off no try

**Found by** our drill, and then listed as an assumption. An outside reviewer, a model, saw that this narrowed the first promise.

**How it showed.** A retry was refused for load at one worker, and another sent the first try's reply to a socket that was still open.

**Cause.** Only a request whose body was read reached the ledger.

**Fix.** An idempotency key is in the head, so the refusing worker tells the shard that this key's earlier tries are given up: four commands at a time, from a queue of 4,096. Our own clients say so themselves. A retry with no key cannot be matched without its body, and its old socket is like any other that a bare SDK leaves open.

**Tests.** `cluster/test_refused_retries.py`, `core/test_calling_off.py`.
