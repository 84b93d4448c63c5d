"""Headers that steer a request on, past the URL that it is sent to."""

from rollbook.engines.servers.engine_http import Answer


def session(rollout: str) -> bytes:
    """`vllm-router` hashes the first, and `sglang-router` the second. Rollouts' ids need no quoting."""
    return f"X-Session-ID: {rollout}\r\nX-SMG-Routing-Key: {rollout}\r\n".encode()


def named(name: bytes) -> bytes:
    """vLLM prefers it to the name in the body, and a gateway may add its own to a request that has none."""
    return b"X-Request-Id: %b\r\n" % name


def to_rank(rank: int) -> bytes:
    """vLLM and SGLang both take it."""
    return b"X-data-parallel-rank: %d\r\n" % rank


def refuses_rank(answer: Answer) -> bool:
    """A server may have shrunk since its ranks were counted. A mistake here only repeats a failed request."""
    return answer.status != 200 and b"rank" in answer.body
