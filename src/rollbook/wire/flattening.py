"""The row that a call would have as a root, with all the messages, tokens and experts of its history."""

from collections.abc import Sequence
from operator import eq

from rollbook.wire import rows
from rollbook.wire.chat import IN_HISTORY, messages_in
from rollbook.wire.origins import AFTER_TURN, ITEMS, QUOTED, REPLIES, ItemPlaces, is_chat
from rollbook.wire.parsing.bounds import load_stored
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps


def flatten(line: Sequence[bytes]) -> bytes:
    """`line` is the rows of the call and its verified ancestors, oldest first."""
    if len(line) == 1 and b'"%b":' % ITEMS.encode() not in rows.request_of(line[0]):
        return line[0]
    if not is_chat(last := load_stored(request := rows.request_of(line[-1]))):
        return rows.as_root(line, request)
    first = load_stored(rows.request_of(line[0]))
    tools = {key: first[key] for key in IN_HISTORY if key in first}
    settings = {key: value for key, value in last.items() if key not in (AFTER_TURN, QUOTED)}
    messages, _, places = messages_in(line, "The history to fork")
    places.popitem()
    if ITEMS in first:
        settings[ITEMS] = _items_kept(first, messages[:-1])
    return rows.as_root(line, dumps({REPLIES: places} | settings | tools | {"messages": messages[:-1]}))


def _items_kept(first: Json, messages: list[Json]) -> ItemPlaces:
    """Those of the first request, but for any whose message a later prefill has replaced."""
    kept: ItemPlaces = {}
    same = [*map(eq, first["messages"], messages)]
    for call, items in first[ITEMS].items():
        for name, (place, field, start, end) in items.items():
            place %= len(first["messages"])
            if place < len(same) and same[place]:
                kept.setdefault(call, {})[name] = place, field, start, end
    return kept


def earlier_completions(row: bytes) -> dict[str, bytes]:
    """By call, the replies that were flattened into this row. Each has only its message, or some items."""
    if not (text := rows.request_of(row)).startswith(b'{"%b":' % REPLIES.encode()):
        return {}
    request = load_stored(text)
    messages, found = request["messages"], dict[str, bytes]()
    for call, items in request.get(ITEMS, {}).items():
        cut = {name: messages[place][field][start:end] for name, (place, field, start, end) in items.items()}
        found[call] = dumps({ITEMS: cut})
    for call, place in request[REPLIES].items():
        found[call] = dumps({"id": call, "choices": [{"message": messages[place]}]})
    return found
