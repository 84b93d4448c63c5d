"""Replies written beforehand, for agents that cannot steer the stub and do run the tools that it calls."""

from collections.abc import Sequence
from itertools import groupby
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from rollbook.stub.template import Message, text_of


class Call(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    arguments: dict[str, Any] | str = "{}"
    """A string is sent as it is, so it may be spelled oddly or not be JSON."""


class Reply(Struct, frozen=True, forbid_unknown_fields=True):
    text: str = ""
    reasoning: str = ""
    calls: tuple[Call, ...] = ()


class Task(Struct, frozen=True, forbid_unknown_fields=True):
    replies: Annotated[tuple[Reply, ...], Meta(min_length=1)]
    when: str = ""
    """Text that some user message has."""


class Script(Struct, frozen=True, forbid_unknown_fields=True):
    tasks: tuple[Task, ...]

    def reply_to(self, messages: Sequence[Message], offered: set[str]) -> Reply | None:
        """Goes by the request alone, so that retries, restores and many rollouts at once all work."""
        said = [text_of(message.content) for message in messages if message.role == "user"]
        position = sum(role == "assistant" for role, _ in groupby(message.role for message in messages))
        for task in self.tasks:
            # An agent's side requests, such as for a title, quote the task but lack its tools.
            needed = {call.name for reply in task.replies for call in reply.calls}
            if needed <= offered and any(task.when in text for text in said):
                return task.replies[position] if position < len(task.replies) else None
        return None


def read_script(file: Path) -> Script:
    """Raises `OSError` or `ValueError`."""
    return msgspec.json.decode(file.read_bytes(), type=Script)
