# A running client passes for a paused sandbox

**Found by** three outside testers, all models, in five forms.

**How it showed.** Held replies were rows though no agent had read them, with no fault:

- 6 to 42 of 150 calls that `AsyncHttpClient` cancelled as their replies came.
- The same with `ROLLOUT_FILE`, and inside a long body's last read, after a first patch had mended the plain case.
- An agent under `exec` that was busy for 4 s, and then closed its connection.
- An agent whose word that it had left the reply rode on a slow upload.

**Cause.** A worker took silence on a connection that still answers probes for a paused sandbox. So each path on which a client said nothing, or said it late, made a row.

**Fix.** A reply's connection stays out of the pool until the agent has read the reply, and is closed after 0.2 s or on any other way out. The worker's kernel shows that, however late the words are. Words other than "read" go alone. A client that shares its agent's process is given 10 s to do so. [The design](../unread-rows.md).

**Tests.** `agent/test_behaviours.py`; `agent/test_failover.py`, `test_a_reply_that_comes_as_its_call_is_cancelled_is_reported_and_its_connection_closed`.
