# `rollbook exec` passes one worker's refusal to an Anthropic stream

**Found by** a model testing the clients from outside.

**How it showed** A host froze for 5.5 s under a stream that had had a ping. The agent died, though other hosts could serve.

**Cause** The refusal came as an event of a 200, and the relay went by the status. It also counted that as a reply, so the agent's retry got a new key.

**Fix** A stream's closing error counts as its status would. The relay also pings when it moves a stream, since the next worker's timer starts afresh.

**Test** `tests/agent/test_exec.py`, `test_an_error_event_counts_as_its_status_would`.
