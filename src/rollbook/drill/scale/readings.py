"""Reads back millions of rows. A checkpoint repeats most of the last, so each line is parsed only once."""

import asyncio
import random
import time
from collections.abc import Sequence
from functools import partial
from typing import Any

import msgspec

from rollbook.client.cluster import Cluster
from rollbook.client.transport import Transport
from rollbook.drill.readings import SETTLING_S, insist
from rollbook.drill.record import Listing, Pause, Row, Writer

SHARES = 16
"""A listing is asked for in shares, each of any worker. So one that breaks off costs only that share."""
FIRST_ROWS_S = 60.0


class _Parsed(dict[bytes, Any]):
    _decode = msgspec.json.Decoder(Row).decode

    def __missing__(self, line: bytes) -> Any:
        try:
            self[line] = row = self._decode(line)
        except msgspec.ValidationError:  # It is the listing's last line.
            return msgspec.json.decode(line)
        if row.kind:
            row.arrived_at = row.started_at = row.generated_s = None
        return row


class BulkReadings:
    def __init__(self, run: str, target: Cluster, writer: Writer) -> None:
        self._prefix, self._target, self._writer = f"{run}-", target, writer

    async def audit(self, timeline: int) -> Listing:
        """The ledger without replies, once the calls of the clients that have just stopped are settled."""
        deadline = time.monotonic() + SETTLING_S
        while True:
            listing = await self._read(Listing("audit", timeline, 0, [], bare=True), "/v1/calls", _Parsed())
            if time.monotonic() > deadline or all(
                row.fate not in ("open", "in_doubt") for row in listing.rows
            ):
                self._writer.write(listing)
                return listing
            await asyncio.sleep(0.5)

    async def checkpoints(self, pauses: Sequence[Pause]) -> None:
        parsed = _Parsed()

        before: list[Row] = []
        for pause in pauses:
            listing = Listing("checkpoint", pause.timeline, 0, [], pause.name)
            await self._read(listing, f"/v1/checkpoints/{pause.name}/calls", parsed)
            self._writer.write(as_changes(listing, before))
            before = listing.rows

    async def _read(self, listing: Listing, path: str, parsed: _Parsed) -> Listing:
        transport = Transport(self._target, FIRST_ROWS_S, parsed.__getitem__)

        async def ask(rank: int) -> list[Row]:
            batches = transport.shifted(random.random()).stream(f"{path}?share={rank}/{SHARES}")
            return [row async for batch in batches for row in batch]

        listing.at = time.time()
        shares = await asyncio.gather(*(insist(partial(ask, rank)) for rank in range(SHARES)))
        rows = [row for share in shares for row in share]
        listing.rows = [row for row in rows if row.rollout.startswith(self._prefix)]
        listing.foreign = len(rows) - len(listing.rows)
        return listing


def as_changes(listing: Listing, before: list[Row]) -> Listing:
    """The same listing, to be written next after one with those rows. Equal rows must be one object."""
    old, new = set(map(id, before)), set(map(id, listing.rows))
    if not before or any(len({row.id for row in rows}) < len(rows) for rows in (before, listing.rows)):
        return listing  # Changes could not show a call that is listed twice.
    return msgspec.structs.replace(
        listing,
        rows=[row for row in listing.rows if id(row) not in old],
        without=[row.id for row in before if id(row) not in new],
    )
