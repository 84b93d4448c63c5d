"""The rows that most likely hold the history which a rollout is about to send again.

A worker takes from them only bytes whose digest the client has named, so a poor choice costs only an upload.
"""

from collections.abc import Container, Iterator
from itertools import islice

from rollbook.core.call import Call, Stored
from rollbook.core.commands import Chunks, ListLive, LivePage, ReadLatestRows
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.lookup import Lookup
from rollbook.core.shard.state.summary import NEVER

_LAST_CALLS = 4
"""A harness makes small calls of its own, as for a title, between those of its main history."""


def live(book: Lookup, query: ListLive, most: int) -> LivePage:
    numbers = sorted(at for at, ends in book.present.unended.items() if ends == NEVER and at >= query.first)
    return LivePage(book.ids_of(numbers[:most]), numbers[most] if len(numbers) > most else None)


def rows(book: Lookup, query: ReadLatestRows, most_calls: int, most_bytes: int) -> Chunks:
    """The last call and its ancestors, then the last of the other calls and its own, and so on."""
    branch, room = book.branch(query.rollout), min(query.most_bytes, most_bytes)
    latest = [] if branch.ended else [*filter(_is_sent, islice(reversed(branch.calls.values()), most_calls))]
    if query.ahead:
        lines = (dict(islice(_line(branch, call), most_calls)) for call in latest[:_LAST_CALLS] if call.key)
        longest = max(lines, key=lambda line: sum(row.size for row in line.values()), default={})
        latest = [branch.calls[id] for id in islice(longest, 1)]
    chosen: dict[str, Stored] = {}
    for call in latest:
        for id, row in _line(branch, call, chosen):
            if row.size > room or len(chosen) == most_calls:
                break
            chosen[id], room = row, room - row.size
    return Chunks(list(chosen.values()))


def _is_sent(call: Call) -> bool:
    return call.stored is not None and call.maybe_received


def _line(branch: Branch, call: Call | None, seen: Container[str] = ()) -> Iterator[tuple[str, Stored]]:
    while call and call.stored and call.id not in seen:
        yield call.id, call.stored
        call = branch.calls.get(call.parent.id or "")
