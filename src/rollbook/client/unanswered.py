"""The requests whose outcome a client does not know, so that a repeat is the same request.

A try may have acted, or may yet arrive. Its repeat therefore has its id, its arguments, and whatever it had
looked up, such as the epoch that a name stood for. See journal/repeating-a-request.md.
"""

import uuid
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar, cast

from msgspec import Struct, field

from rollbook.client.encoding import as_json
from rollbook.client.errors import CheckpointRefused, NotSaved, RequestRejected

T = TypeVar("T")
BEGINNING = "begin "
"""With a checkpoint's name, it is the subject of a `prepare` or an `open`."""
BEGUN = "begun"
"""The subject of a note, kept like a request, of the last attempt that was begun from here."""


def new_id() -> str:
    return uuid.uuid4().hex


class Request(Struct, eq=False):
    subject: str
    """What it changes."""
    verb: str
    arguments: dict[str, Any]
    id: str = field(default_factory=new_id)
    found: dict[str, Any] = {}
    repeated: bool = False

    def is_repeated_by(self, verb: str, arguments: dict[str, Any], id: str | None) -> bool:
        return (self.verb, self.arguments, self.id) == (verb, arguments, id or self.id)

    async def once(self, name: str, look_up: Callable[[], Awaitable[T]]) -> T:
        if name not in self.found:
            self.found[name] = await look_up()
        return cast(T, self.found[name])


class Unanswered:
    def __init__(self) -> None:
        self._requests: dict[str, list[Request]] = {}

    def subjects(self) -> list[str]:
        return list(self._requests)

    def about(self, subject: str) -> list[Request]:
        """The oldest first. One that is being sent is not among them."""
        return list(self._requests.get(subject, ()))

    def keep(self, request: Request) -> None:
        self._requests.setdefault(request.subject, []).append(request)

    def take(self, request: Request) -> bool:
        """Whether it was still here. Of two threads, only one gets it."""
        try:
            self._requests.get(request.subject, []).remove(request)
        except ValueError:
            return False
        return True

    def forget(self, *subjects: str) -> None:
        for subject in subjects:
            for request in self.about(subject):
                self.take(request)

    def request(self, subject: str, verb: str, arguments: dict[str, Any], id: str | None = None) -> Request:
        """The equal one that has had no answer, or else a new one. `id` is the caller's own."""
        arguments = as_json(arguments)
        for each in self.about(subject):
            if each.is_repeated_by(verb, arguments, id) and self.take(each):
                return each
        return Request(subject, verb, arguments, id or new_id())

    @contextmanager
    def sending(self, request: Request) -> Iterator[Request]:
        """It is kept unless the block ends with the cluster's answer."""
        try:
            yield request
        except (RequestRejected, CheckpointRefused, NotSaved):
            raise
        except BaseException:
            request.repeated = True
            self.keep(request)
            raise
