# A client that reads steadily is cut off by a commit

**Found by** a model that checked a record of clients' requests.

**How it showed.** Held replies that needed 5 s to cross a slow link were reset after 3 s, and the checkpoint committed without them.

**Cause.** Progress stopped moving a send's deadline once any checkpoint had begun. The coordinator also gave up on a worker whose count of unsettled
sends stood still for 8 s.

**Fix.** With the gate open, progress moves the deadline for 24 s from when a commit starts to wait, and a worker's report says that it is waiting for
clients. A send that no commit waits for has no limit. A `prepare` still waits only 3 s, since the gate is closed: that client is reset, and its retry
is replayed.

**Cost.** One slow reader can make a commit take 27 s, with the gate open. Reports have a new field.

**Test.** `tests/sim/test_held_replies.py`, `a_client_takes_long_to_read_its_held_reply` and the two after it.
