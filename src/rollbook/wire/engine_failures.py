"""What it means when a model server gives no whole reply, and whether to ask again.

Asking again throws a generation away. If what was generated caused the failure, the replies that are kept
are no longer draws from the policy, so such a failure ends the call.
"""

import re
from typing import Any

from rollbook.common.text import plain
from rollbook.core.errors import ApiError
from rollbook.wire.parsing.jsontext import loads

_WHOLE = ("stop", "length", "tool_calls", "function_call", "content_filter", "repetition")
ABORTS = ("abort", "server_interrupted")
"""The second is SGLang's word for Kimi K3."""
_SGLANG_NAN = "NaN happened"
"""SGLang puts an end-of-turn token in place of a broken one, and reports a stop at this string."""
_BAD_CALLS = ("malformed_tool_call", "incomplete_tool_call")
_NOT_A_NUMBER = re.compile(r"\bnans?\b|out of range float", re.IGNORECASE)
_NOT_JSON = "Out of range float values are not JSON compliant"
"""vLLM answers 400 for any `ValueError`, such as this one of its encoder's for a logprob that is NaN."""
_TOO_LONG = "running timeout"
_GATEWAY_TIMEOUTS = (504, 524)
BUSY = (408, 429, 503)
"""Such a status says nothing of the request or its route, and will pass."""
_REASON_CHARACTERS = 300


class Setback(Exception):
    """A try that may be made again. Its text says what the server did."""

    outcome: str
    passing = False
    """It lasts as long as a weight update does, so time limits the tries and their number does not."""
    loses_tokens = True


class Aborted(Setback):
    outcome, passing = "aborted", True
    named_version = False
    """The engine says itself which weights it has."""

    def __init__(self) -> None:
        super().__init__("aborted the generation")


class Unstarted(Aborted):
    """It was aborted before its first token."""

    loses_tokens = False

    def __init__(self, *, sglangs: bool = False) -> None:
        super().__init__()
        self.sglangs = sglangs


class Paused(Setback):
    outcome, passing, loses_tokens = "paused", True, False


class Failed(Setback):
    outcome = "failed"


class Unexplained(Failed):
    """The server's own 500, with an empty message."""


class Dropped(Setback):
    outcome = "dropped"


class Hung(Setback):
    outcome, passing = "hung", True

    def __init__(self) -> None:
        super().__init__("had hung")


class Unanswered(Setback):
    """A question was taken back, or ran out of time. Whoever asked it still has what was generated.

    A server may answer nothing while it loads weights.
    """

    outcome, passing, loses_tokens = "hung", True, False

    def __init__(self) -> None:
        super().__init__("left a question unanswered")


def unusable(why: str, code: str = "bad_upstream_reply") -> ApiError:
    return ApiError(502, code, f"The model server's answer cannot be recorded: {why}.")


def check_ending(choice: dict[str, Any]) -> None:
    """Raises a `Setback` or a 502 unless the engine says that the generation came to its own end."""
    reason = choice.get("finish_reason")
    if reason in ABORTS:
        raise Aborted
    if reason == "error":
        raise Failed("hit an error part way")
    if reason not in _WHOLE:
        why = f"its `finish_reason` is {_quoted(reason)}, which is not known to mean a whole reply"
        raise unusable(why, "unknown_ending")
    if choice.get("matched_stop") == _SGLANG_NAN:
        raise unusable(f"it ended with {_quoted(_SGLANG_NAN)}", "numerical_failure")


def is_refusal(status: int, body: bytes) -> bool:
    """Whether the server blames the request."""
    return 400 <= status < 500 and not error_in(body)[1].startswith(_NOT_JSON)


def failure(status: int, body: bytes) -> Setback | ApiError:
    """What to raise for an answer that is neither a 200 nor a refusal."""
    kind, reason = error_in(body)
    said = f"answered {status}: {_quoted(reason)}" if reason else f"answered {status}"
    if kind in _BAD_CALLS:
        why = "The model wrote a tool call that the server cannot parse, and the server withholds it"
        return _final("malformed_tool_call", said, f"{why}. Token-in mode serves and records it as text")
    if status in _GATEWAY_TIMEOUTS or _TOO_LONG in reason:
        why = "Trying again would favour short replies. Raise the time limit of the server or its proxy"
        return _final("generation_timed_out", said, why)
    if _NOT_A_NUMBER.search(reason):
        return _final("numerical_failure", said, "Trying again would hide that the model's logits are broken")
    if (status, kind, reason) == (500, "InternalServerError", ""):
        return Unexplained(said)
    return Paused(said) if status == 503 else Failed(said)


def error_in(body: bytes) -> tuple[Any, str]:
    """The type and the message of an error, in either engine's shape or a proxy's."""
    try:
        answer = loads(body)
    except (ValueError, RecursionError):
        answer = None
    match answer:
        case {"error": {"message": str(message)} as error} | ({"message": str(message)} as error):
            return error.get("type"), message
        case {"error": str(message)}:
            return None, message
    return None, body.decode(errors="replace")


def _final(code: str, said: str, why: str) -> ApiError:
    return ApiError(502, code, f"The model server {said}. {why}.")


def _quoted(words: Any) -> str:
    return f'"{plain(str(words)[:_REASON_CHARACTERS])}"'
