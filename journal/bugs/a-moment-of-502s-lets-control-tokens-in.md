# A moment of 502s lets control tokens in for a minute

**Found by** a model testing [the probe for control tokens](a-file-spells-a-control-token-in-chat-mode.md) on vLLM 0.32.

**How it showed.** A server's proxy answered 502 for 0.2 s. For the next minute, spelled control tokens became tokens in every rollout on that worker.

**Cause.** A gateway may fail on a path that it lacks, so one failure was taken to mean that, and was remembered.

**Fix.** A question is tried as often as a generation, and on other servers. If that fails, the worker has one token generated, and tries as often again. Only then does the path count as lacking.

**Cost.** Behind a gateway that answers 5xx for such a path, calls with a tag wait for those tries once a minute.

**Test.** `tests/engines/test_spelled_tokens.py`, `test_a_run_of_failures_lets_no_control_token_in`.
