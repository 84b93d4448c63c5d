"""Reading the earlier calls that a request names, or whose items it names."""

from collections.abc import Awaitable, Callable

from rollbook.core.batches import batches
from rollbook.core.errors import ApiError, ensure
from rollbook.core.limits import MIB
from rollbook.protocol.workers.scheduler import Parsing
from rollbook.server.http.intake import Seat
from rollbook.wire import rows
from rollbook.wire.dialects.item_references import not_found
from rollbook.wire.flattening import earlier_completions
from rollbook.wire.long_logprobs import set_aside
from rollbook.wire.parsing.jsontext import loads

_STEP_BYTES, _STEP_ROWS = 8 * MIB, 2000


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
        seat.grow(sum(map(len, (*found.values(), *line))))
        read: dict[str, bytes] = {}
        for step in _steps(line):
            async with parsing:
                texts = (set_aside(rows.completion_of(row))[0] for row in step)
                read |= {loads(text)["id"]: text for text in texts}
        ensure(call in read, "A call that a client may have received has no row")
        found |= read
        if any(each not in found for each in calls):
            async with parsing:
                found |= earlier_completions(line[0])
        seat.grow(sum(map(len, found.values())))
    return found


async def without_logprobs(line: list[bytes], parsing: Parsing) -> list[bytes]:
    """A history is parsed in one step, and its logprobs may be a hundred times its size."""
    if sum(map(rows.opened_size, line)) <= _STEP_BYTES:
        return line
    lighter: list[bytes] = []
    for step in _steps(line):
        async with parsing:
            lighter += map(rows.without_logprobs, step)
    return lighter


def _steps(line: list[bytes]) -> list[list[bytes]]:
    return list(batches(line, rows.opened_size, _STEP_BYTES, _STEP_ROWS))
