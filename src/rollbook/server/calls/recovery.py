"""Finding in the ledger the pieces that a request lacks. See journal/histories-from-the-ledger.md.

Rows keep token ids, and long texts as they were written. So cutting them as clients cut a request gives many
of the same pieces. One is used only if its digest is the one that the client named. So a row can save an
upload, and can never change a request.
"""

import asyncio
import json
import re
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress

import _rollbook_native as native

from rollbook.adapters.time_limit import TimeLimit
from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.protocol.workers.scheduler import Parsing
from rollbook.relay.pieces import LONG_VALUE_BYTES, PIECE_BYTES, cut, digest_of
from rollbook.server.http.intake import Seat
from rollbook.wire import rows
from rollbook.wire.long_logprobs import set_aside
from rollbook.wire.parsing.jsontext import loads

FEWEST_PIECES = 8
"""Fewer cost less to upload. They are probably the request's new turn, which no row has."""
PATIENCE_S = 2.0
"""From the request's arrival. After that, its client is asked for the bytes."""
_AT_ONCE = 32
"""This bounds what rows take of a turn of the loop. A read lasts several turns, and a crowd's are long."""
_MOST_WAITING = 128
"""A row costs more CPU than an upload. So in a larger crowd the rest use the agents' link meanwhile."""
_ROW_BYTES_A_PIECE = 2 * PIECE_BYTES
"""A row has its text's tokens too."""
_MESSAGES = b'"messages":'
_PYTHONS_OWN = re.compile(rb'\s*\[\s*\{\s*"\w+": ').match
"""A first row has its messages as they were written. With that space, the client escapes all but ASCII."""


class Recovery:
    def __init__(self, latest_rows: Callable[[str, int], Awaitable[list[bytes]]]) -> None:
        self._latest_rows = latest_rows
        self._turns = asyncio.Semaphore(_AT_ONCE)
        self._waiting = 0

    async def find(
        self, rollout: str, wanted: set[bytes], seat: Seat, parsing: Parsing, reached: float
    ) -> dict[bytes, bytes]:
        """The pieces with these digests, as far as the rollout's latest rows have them."""
        found: dict[bytes, bytes] = {}
        if len(wanted) < FEWEST_PIECES or self._waiting >= _MOST_WAITING:
            return found
        self._waiting += 1
        try:
            with suppress(ApiError, TimeoutError), TimeLimit(reached + PATIENCE_S):
                async with self._turns:
                    stored = await self._latest_rows(rollout, _ROW_BYTES_A_PIECE * len(wanted))
                    seat.grow(sum(map(len, stored)))
                    async with parsing:
                        found = {digest: bytes(it) for digest, it in pieces_in(stored) if digest in wanted}
        finally:
            self._waiting -= 1
        return found


def pieces_in(stored: list[bytes]) -> Iterator[tuple[bytes, memoryview]]:
    """Of these rows, each with its digest."""
    for text in _texts_in(stored):
        for piece in cut(text, native.split):
            yield digest_of(piece), piece


def _texts_in(stored: list[bytes]) -> Iterator[bytes]:
    room, of_tokens, replies, escaped = limits.BODY_BYTES, list[bytes](), list[bytes](), False
    for row in stored:
        if (room := room - rows.opened_size(row)) < 0:  # A small row may hold a huge text.
            break
        request, reply = rows.texts_of(row)
        if (at := request.find(_MESSAGES)) >= 0:
            yield request
            replies.append(reply)
            escaped = escaped or bool(_PYTHONS_OWN(request, at + len(_MESSAGES)))
        else:
            of_tokens.append(row)
    for reply in replies:
        yield from _parts_of(reply, escaped=escaped)
    if ids := rows.last_sequence(of_tokens):
        yield b"[%b" % ids
        yield b"[%b" % ids.replace(b",", b", ")  # As Python's own JSON has it.


def _parts_of(reply: bytes, *, escaped: bool) -> Iterator[bytes]:
    """Anthropic's dialect sends a tool call's arguments back as an object, and not in a string."""
    with suppress(RecursionError):  # An engine may nest as it likes.
        if len(reply := set_aside(reply)[0]) < LONG_VALUE_BYTES:
            return
        yield json.dumps(loads(reply)).encode() if escaped and not reply.isascii() else reply
        match b'"arguments"' in reply and loads(reply):
            case {"choices": [{"message": {"tool_calls": list(calls)}}]}:
                for call in calls:
                    match call:
                        case {"function": {"arguments": str(text)}} if len(text) > LONG_VALUE_BYTES:
                            yield text.encode(errors="replace")
