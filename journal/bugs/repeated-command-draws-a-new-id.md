# A repeated command draws a new id, so its first copy still acts

**Found by** a model testing late copies of requests from outside.

**How it showed.** `rollbook checkpoint commit` or `restore` timed out, and the same command was then refused. The first copy arrived later, and committed old snapshot ids
or rolled the run back.

**Cause.** Each run of a command, like each new Python client, draws its own `request_id`. The refusal spends only the second.

**Fix.** The client's id, `after:MARK:UNIQUE`, names the latest refusal of that verb and checkpoint that it knows of, which at first is none. The request acts only while that is the latest.
Otherwise it gets `request_spent` with the next id. A client that still waits asks again with that, and nobody does so for a late copy.
The latest refusal is the digest just before a mark of that checkpoint, in the run's list of digests. A restore with no id now notes its refusal too.

**Cost.** After a refusal, a request is sent twice, with its metadata. The run's record has up to 64 more digests for marks, and 64 for loads. Its shape is the same.
The client gives up if 32 tries in a row each lose to a new refusal of another program's.

**Not chosen.** Ids that every client derives alike would make an old trainer's restore pass for a repeat of the new one's. Reading the mark beforehand would put a request
in front of every pause's commit.

**Test.** `tests/cluster/test_stale_requests.py`: `test_a_refusal_of_a_new_clients_repeat_stops_the_first_clients_late_copy` and the two after it.
