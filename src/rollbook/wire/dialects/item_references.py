"""Output items that a Responses request names by their ids, where it could have repeated them.

An item's id has its call's id in it, so the item is read from that call's row, on any worker.
"""

import re
from collections.abc import Mapping

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.wire.dialects.translation import Conversation, reply_of
from rollbook.wire.origins import ITEMS, ItemPlaces
from rollbook.wire.parsing.bounds import too_large
from rollbook.wire.parsing.fields import Json, invalid
from rollbook.wire.parsing.jsontext import loads

_OWN_PREFIX = "resp_"
_ITEM = re.compile(r"(rs|msg|(fc))_(chatcmpl-|msg_)?([0-9a-f-]{1,200})(?(2)-([0-9]{1,5}))")
_FIELDS = {"rs": "reasoning_content", "msg": "content", "fc": "tool_calls"}


class Unread(Exception):
    """The request must be read again, with the replies of these calls. The latest is first."""

    def __init__(self, calls: list[str]) -> None:
        self.calls = calls


def item_id(kind: str, call: str, index: int | None = None) -> str:
    return f"{kind}_{call.removeprefix(_OWN_PREFIX)}{'' if index is None else f'-{index}'}"


def not_found() -> ApiError:
    return invalid("An `item_reference` names no item that was sent to this rollout.", "item_not_found")


def _items_of(completion: Json) -> Json:
    """Each as a slice of a message's field. A fork's prefix has some replies in this form alone."""
    if "choices" not in completion:
        return dict(completion[ITEMS])
    reply = reply_of(completion)
    return {"rs0": reply.reasoning or None, "msg0": reply.text} | {
        f"fc{index}": [{"id": call.id, "function": {"name": call.name, "arguments": call.arguments}}]
        for index, call in enumerate(reply.calls)
    }


class References:
    def __init__(self, completions: Mapping[str, bytes]) -> None:
        """`completions` is by call."""
        self._completions = completions
        self._items: dict[str, Json] = {}
        self._unread: dict[str, None] = {}
        self._size = 0
        self._last: tuple[str, int] | None = None
        """The call of the latest, and the number of the message that it went into."""
        self.follows: str | None = None
        """After `close`, the call that the last assistant turn names, if it names one."""
        self.places: ItemPlaces = {}
        """After `close`, its messages count from the end, since others may be put before them."""

    def add(self, conversation: Conversation, id: str) -> None:
        if not (found := _ITEM.fullmatch(id)):
            raise not_found()
        kind, call, index = found[1], (found[3] or _OWN_PREFIX) + found[4], int(found[5] or 0)
        if call not in self._completions:
            self._unread[call] = None
            return
        if call not in self._items:
            self._items[call] = _items_of(loads(self._completions[call]))
        if (item := self._items[call].get(name := f"{kind}{index}")) is None:
            raise not_found()
        if kind == "rs":
            conversation.think(text := item)
        elif kind == "msg":
            conversation.write(text := item)
        else:
            function = item[0]["function"]
            conversation.call(item[0]["id"], function["name"], text := function["arguments"])
        end = conversation.length_of(field := _FIELDS[kind])
        self.places.setdefault(call, {})[name] = conversation.count - 1, field, end - len(item), end
        self._last, self._size = (call, conversation.count), self._size + len(text)
        if self._size > limits.BODY_BYTES:
            raise too_large("The history behind the item references", limits.BODY_BYTES)

    def close(self, conversation: Conversation) -> None:
        """Raises `Unread` if any item was left out."""
        if self._unread:
            raise Unread([*reversed(self._unread)])
        for items in self.places.values():
            items |= {name: (at[0] - conversation.count, *at[1:]) for name, at in items.items()}
        if self._last and all(each["role"] != "assistant" for each in conversation.messages[self._last[1] :]):
            self.follows = self._last[0]
