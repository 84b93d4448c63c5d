# Commands timed out on a rack that was cut off

**Found by** a model testing the clients from outside.

**How it showed.** The first rack in the file was cut off from the others, and the operator still reached it. `checkpoint show` and others exited with 4, and a roll kept sound hosts' replies for up to 19 s.

**Cause.** Each of its workers took 6 s to refuse. The client took their 503 from `/healthz` for a sign of life, and waited.

**Fix.** A reading, a hold or a release leaves such a worker once another says that it is well. The client's later requests then avoid it. Any other request waits for one such refusal, and then goes to a worker that is well.

**Test.** `tests/client/test_client.py`, `test_a_reading_leaves_workers_that_are_unwell_for_one_that_is_well`.
