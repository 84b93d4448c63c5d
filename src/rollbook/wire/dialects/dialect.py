"""What a dialect is: a way to spell a Chat Completions request, and a way to spell its reply.

The engine, the canonical form and the stored row know only Chat Completions, so a history may go on in
another dialect, and a replay is rendered from the row in whichever dialect asks for it. The same holds among
the dialects of token ids, which spell a text completion.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, ClassVar

from rollbook.core.errors import ApiError
from rollbook.wire import marks
from rollbook.wire.chat import ChatRequest
from rollbook.wire.engine_failures import error_in
from rollbook.wire.fingerprints.transcript import Place
from rollbook.wire.parsing.fields import Json, flag
from rollbook.wire.parsing.jsontext import dumps
from rollbook.wire.token_request import TokenRequest

ModelRequest = ChatRequest | TokenRequest


class Dialect(ABC):
    """One request's dialect. It keeps only what shapes the reply: thousands wait on the engine at once."""

    id_prefix: ClassVar[str]
    follows: str | None = None
    """The call whose history the request names instead of repeating it."""
    completions: Mapping[str, bytes] = {}
    """By call, the replies that `request` has asked for by raising `Unread`."""
    adds_marks = True

    @staticmethod
    @abstractmethod
    def read(text: bytes, place: Place | None = None) -> Json:
        """The body, for `__init__` and `request`."""

    def __init__(self, body: Json) -> None:
        self.stream = flag(body, "stream")
        self.model = body.get("model")

    @abstractmethod
    def request(self, body: Json, earlier: Sequence[bytes] = (), place: Place | None = None) -> ModelRequest:
        """`earlier` is the rows of `follows` and its ancestors, oldest first."""

    def marked(self, completion: Json) -> Json:
        """A recorded chat completion, changed so that its tool calls have the ids that a client gets."""
        if self.adds_marks:
            marks.add(completion)
        return completion

    @abstractmethod
    def reply(self, completion: bytes) -> bytes:
        """The body for a recorded chat completion."""

    @abstractmethod
    def events(self, completion: Json) -> bytes:
        """A recorded chat completion as the whole stream, or as the rest of it after keep-alive events."""

    @abstractmethod
    def keep_alive(self, call: str, now: int) -> bytes:
        """An event that says nothing of the reply. A comment would not do: some clients do not count it."""

    @abstractmethod
    def failure(self, error: ApiError) -> bytes:
        """The events that end a stream of keep-alive events, such that the SDKs raise."""

    @staticmethod
    def error(error: ApiError) -> Json:
        kind = "server_error" if error.status >= 500 else "invalid_request_error"
        return {"error": {"message": error.message, "type": kind, "param": None, "code": error.code}}

    @classmethod
    def rejection(cls, status: int, body: bytes) -> bytes:
        """The body for a model server's 4xx."""
        return body


def engine_error(status: int, body: bytes) -> ApiError:
    """A model server's 4xx, with its own words, for where its body cannot be passed on."""
    return ApiError(status, "upstream_rejected", error_in(body)[1])


def server_sent(events: Iterable[dict[str, Any]], *, named: bool) -> bytes:
    """With `named`, each event is named after its `type`."""
    text = b"".join(
        b"%bdata: %b\n\n" % (b"event: %b\n" % event["type"].encode() if named else b"", dumps(event))
        for event in events
    )
    return on_one_line(text)


def on_one_line(text: bytes) -> bytes:
    """JSON for an event."""
    for character in "\x85\u2028\u2029":  # Clients that use `str.splitlines` would end an event at these.
        text = text.replace(character.encode(), b"\\u%04x" % ord(character))
    return text
