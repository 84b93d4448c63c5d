# A repeated command draws a new id, so its first copy still acts

**Found by** a model testing late copies of requests from outside.

**How it showed.** `rollbook checkpoint commit` or `restore` timed out, and the same command was then refused. The first copy arrived later, and committed old snapshot ids
or rolled the run back.

**Cause.** Each run of a command, like each new Python client, draws its own `request_id`. The refusal spends only the second.

**Still open.** No fix was tried, for lack of time. Noting a refused commit by its metadata as well as its id would let the real commit get `metadata_changed`.
A restore needs an id that outlives the command.

**Test.** `tests/cluster/test_stale_requests.py`: `test_a_refusal_of_a_new_clients_repeat_stops_the_first_clients_late_copy`, expected to fail. It uses two Python clients.
