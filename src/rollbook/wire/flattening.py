"""The row that a call would have as a root, with all the messages, tokens and experts of its history."""

from collections.abc import Sequence

from rollbook.wire import rows
from rollbook.wire.chat import IN_HISTORY, messages_in
from rollbook.wire.origins import AFTER_TURN, QUOTED, REPLIES, is_chat
from rollbook.wire.parsing.bounds import load_stored
from rollbook.wire.parsing.jsontext import dumps


def flatten(line: Sequence[bytes]) -> bytes:
    """`line` is the rows of the call and its verified ancestors, oldest first."""
    if len(line) == 1:
        return line[0]
    if not is_chat(last := load_stored(request := rows.request_of(line[-1]))):
        return rows.as_root(line, request)
    first = load_stored(rows.request_of(line[0]))
    tools = {key: first[key] for key in IN_HISTORY if key in first}
    settings = {key: value for key, value in last.items() if key not in (AFTER_TURN, QUOTED)}
    messages, _, places = messages_in(line, "The history to fork")
    places.popitem()
    return rows.as_root(line, dumps({REPLIES: places} | settings | tools | {"messages": messages[:-1]}))


def earlier_completions(row: bytes) -> dict[str, bytes]:
    """By call, the replies that were flattened into this row. Each has only its id and its message."""
    if not (text := rows.request_of(row)).startswith(b'{"%b":' % REPLIES.encode()):
        return {}
    request = load_stored(text)
    return {
        call: dumps({"id": call, "choices": [{"message": request["messages"][place]}]})
        for call, place in request[REPLIES].items()
    }
