"""Output items that a Responses request names by their ids, where it could have repeated them.

An item's id has its call's id in it, so the item is read from that call's row, on any worker.
"""

import re
from collections.abc import Mapping

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.wire.dialects.translation import Conversation, Reply, reply_of
from rollbook.wire.parsing.bounds import too_large
from rollbook.wire.parsing.fields import invalid
from rollbook.wire.parsing.jsontext import loads

_OWN_PREFIX = "resp_"
_ITEM = re.compile(r"(rs|msg|(fc))_(chatcmpl-|msg_)?([0-9a-f-]{1,200})(?(2)-([0-9]{1,5}))")


class Unread(Exception):
    """The request must be read again, with the replies of these calls. The latest is first."""

    def __init__(self, calls: list[str]) -> None:
        self.calls = calls


def item_id(kind: str, call: str, index: int | None = None) -> str:
    return f"{kind}_{call.removeprefix(_OWN_PREFIX)}{'' if index is None else f'-{index}'}"


def not_found() -> ApiError:
    return invalid("An `item_reference` names no item that was sent to this rollout.", "item_not_found")


class References:
    def __init__(self, completions: Mapping[str, bytes]) -> None:
        """`completions` is by call."""
        self._completions = completions
        self._replies: dict[str, Reply] = {}
        self._unread: dict[str, None] = {}
        self._size = 0
        self._last: tuple[str, int] | None = None
        """The call of the latest, and the number of the message that it went into."""
        self.follows: str | None = None
        """After `close`, the call that the last assistant turn names, if it names one."""

    def add(self, conversation: Conversation, id: str) -> None:
        if not (found := _ITEM.fullmatch(id)):
            raise not_found()
        kind, call, index = found[1], (found[3] or _OWN_PREFIX) + found[4], int(found[5] or 0)
        if call not in self._completions:
            self._unread[call] = None
            return
        if not (reply := self._replies.get(call)):
            reply = self._replies[call] = reply_of(loads(self._completions[call]))
        if kind == "rs" and reply.reasoning:
            conversation.think(text := reply.reasoning)
        elif kind == "msg" and reply.text is not None:
            conversation.write(text := reply.text)
        elif kind == "fc" and index < len(reply.calls):
            conversation.call(
                reply.calls[index].id, reply.calls[index].name, text := reply.calls[index].arguments
            )
        else:
            raise not_found()
        self._last, self._size = (call, conversation.count), self._size + len(text)
        if self._size > limits.BODY_BYTES:
            raise too_large("The history behind the item references", limits.BODY_BYTES)

    def close(self, conversation: Conversation) -> None:
        """Raises `Unread` if any item was left out."""
        if self._unread:
            raise Unread([*reversed(self._unread)])
        if self._last and all(each["role"] != "assistant" for each in conversation.messages[self._last[1] :]):
            self.follows = self._last[0]
