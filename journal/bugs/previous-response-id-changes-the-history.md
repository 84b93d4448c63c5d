# `previous_response_id` gives the model another history

**Found by** a model testing engines and dialects from outside.

**How it showed.** On a history that came in Chat, two results with no `tool_call_id` gave a 500, and results out of order were moved. A stop string that the
harness had put back was missing. The link was then unresolved.

**Cause.** The stored history went through the sorting that is meant for new results. A row has no copy of the reply that it quotes, so the reply was taken as
the engine gave it.

**Fix.** Only new results are sorted. A basis now says whether its call ended at a stop string, and the row of a child then notes how long the quoted text was.

**Cost.** A basis has version 3, with an optional last field. One of an earlier version may have ended at a stop string, so its child always notes the length.
A stop string that was put back in a request which an earlier release recorded is still missing, since nothing stored says so.

**Test.** `tests/wire/test_stored_history.py`.
