"""Reads back millions of rows. A checkpoint repeats most of the last, so each line is parsed only once."""

import asyncio
import itertools
import time
from collections.abc import Sequence
from functools import partial

import aiohttp
import msgspec

from rollbook.client import IncompleteListing
from rollbook.client.cluster import Cluster
from rollbook.drill.readings import SETTLING_S, few_at_a_time, insist
from rollbook.drill.record import Listing, Pause, Row, Writer

LISTINGS_AT_ONCE = 24


class _End(msgspec.Struct):
    end: bool
    count: int


class _Parsed(dict[bytes, Row]):
    _decode = msgspec.json.Decoder(Row).decode

    def __missing__(self, line: bytes) -> Row:
        self[line] = row = self._decode(line)
        return row


class BulkReadings:
    def __init__(self, run: str, target: Cluster, writer: Writer) -> None:
        self._prefix, self._token, self._writer = f"{run}-", target.token, writer
        self._workers = itertools.cycle(target.urls)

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

        async def read(pause: Pause) -> Listing:
            listing = Listing("checkpoint", pause.timeline, 0, [], pause.name)
            return await self._read(listing, f"/v1/checkpoints/{pause.name}/calls", parsed)

        before: list[Row] = []
        for listing in await few_at_a_time([partial(read, pause) for pause in pauses], LISTINGS_AT_ONCE):
            self._writer.write(as_changes(listing, before))
            before = listing.rows

    async def _read(self, listing: Listing, path: str, parsed: _Parsed) -> Listing:
        listing.at = time.time()
        async with _session() as session:
            rows = await insist(lambda: self._rows(session, next(self._workers) + path, parsed))
        listing.rows = [row for row in rows if row.rollout.startswith(self._prefix)]
        listing.foreign = len(rows) - len(listing.rows)
        return listing

    async def _rows(self, session: aiohttp.ClientSession, url: str, parsed: _Parsed) -> list[Row]:
        rows: list[Row] = []
        rest = b""
        try:
            async with session.get(url, headers={"Authorization": f"Bearer {self._token}"}) as response:
                async for chunk in response.content.iter_any():
                    *lines, last, unfinished = (b"\n" + rest + chunk).split(b"\n")
                    rows += map(parsed.__getitem__, filter(None, lines))
                    rest = last + b"\n" + unfinished  # The last whole line may be the end.
            end = msgspec.json.decode(rest, type=_End)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise IncompleteListing(f"{url} failed after {len(rows):,} rows: {error!r}") from error
        if end.count != len(rows):
            raise IncompleteListing(f"{url} gave {len(rows):,} rows, and counted {end.count:,}.")
        return rows


def _session() -> aiohttp.ClientSession:
    timeout = aiohttp.ClientTimeout(sock_read=60)
    return aiohttp.ClientSession(timeout=timeout, raise_for_status=True, read_bufsize=1 << 20)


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
