"""Reading the replies whose items a request names."""

from collections.abc import Awaitable, Callable

from rollbook.core.errors import ApiError, ensure
from rollbook.protocol.workers.scheduler import Parsing
from rollbook.server.intake import Seat
from rollbook.wire import rows
from rollbook.wire.item_references import not_found
from rollbook.wire.jsontext import loads


async def completions_of(
    calls: list[str], ancestry: Callable[[str], Awaitable[list[bytes]]], seat: Seat, parsing: Parsing
) -> dict[str, bytes]:
    """The latest call's ancestors are usually all the others, so it takes one request to the ledger."""
    found: dict[str, bytes] = {}
    for call in calls:
        if call in found:
            continue
        try:
            line = await ancestry(call)
        except ApiError as error:
            raise not_found() if error.code == "previous_response_not_found" else error from None
        async with parsing:
            read = {loads(text)["id"]: text for text in map(rows.completion_of, line)}
        ensure(call in read, "A call that a client may have received has no row")
        found |= read
        seat.grow(sum(map(len, found.values())))
    return found
