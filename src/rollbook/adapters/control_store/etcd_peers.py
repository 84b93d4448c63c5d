"""Questions to etcd's members, about themselves and one another."""

import asyncio
import errno
from contextlib import suppress
from enum import Enum, auto
from ssl import SSLContext

import msgspec
from msgspec import Struct

from rollbook.adapters.control_store.etcd_gateway import Gateway, Json
from rollbook.adapters.control_store.etcd_seen import Version
from rollbook.protocol.ports import ControlUnavailable

ASK_LIMIT_S = 1.0
CHANGE_LIMIT_S = 3.0

DISK_METHOD = "rollbook/disk"
"""Answered by a supervisor, on its member's peer port, while etcd is not running."""


class Disk(Struct):
    """The answer to `DISK_METHOD`."""

    blank: bool
    """It has no member's data."""
    served: bool = False
    """It has some of a cluster's ledger, or a copy of its store."""
    versions: list[Version] = []
    """Of the store, which this host has seen."""


class Peer(Enum):
    IN_QUORUM = auto()
    BLANK = auto()
    """It says that it has no data."""
    STOPPED = auto()
    """Its etcd is not running, and it may have data."""
    UNSETTLED = auto()
    """It is silent, or running without a quorum."""


class Peers:
    def __init__(self, tls: SSLContext | None) -> None:
        self._gateway = Gateway(tls)

    async def aclose(self) -> None:
        await self._gateway.aclose()

    async def in_quorum(self, url: str) -> bool:
        try:
            async with asyncio.timeout(ASK_LIMIT_S):
                await self._gateway.probe(url)
        except (ControlUnavailable, TimeoutError):
            return False
        return True

    async def answers(self, url: str) -> bool:
        """An error of its own, such as that it has no leader, is an answer too."""
        try:
            await self.post(url, "maintenance/status", {}, ASK_LIMIT_S)
        except ControlUnavailable as error:
            return error.__cause__ is None
        return True

    async def those_in_quorum(self, urls: list[str]) -> list[str]:
        answers = await asyncio.gather(*map(self.in_quorum, urls))
        return [url for url, answer in zip(urls, answers, strict=True) if answer]

    async def state(self, url: str, peer_url: str) -> Peer:
        if await self.in_quorum(url):
            return Peer.IN_QUORUM
        try:
            disk = await self.post(peer_url, DISK_METHOD, {}, ASK_LIMIT_S)
        except ControlUnavailable as error:
            refused = getattr(error.__cause__, "errno", None) == errno.ECONNREFUSED
            return Peer.STOPPED if refused else Peer.UNSETTLED
        return Peer.BLANK if disk.get("blank") is True else Peer.STOPPED

    async def disk(self, peer_url: str) -> Disk | None:
        """None if that host is silent, or runs etcd."""
        with suppress(ControlUnavailable, msgspec.ValidationError):
            return msgspec.convert(await self.post(peer_url, DISK_METHOD, {}, ASK_LIMIT_S), Disk)
        return None

    async def voters_known_at(self, peer_url: str) -> int:
        try:
            async with asyncio.timeout(ASK_LIMIT_S):
                return sum(not each.get("isLearner") for each in await self._gateway.members_at(peer_url))
        except TimeoutError as error:
            raise ControlUnavailable(f"etcd at {peer_url}: no answer in {ASK_LIMIT_S:g} s") from error

    async def members(self, url: str) -> list[Json]:
        """As that member knows them, which is current just after it was found `in_quorum`."""
        return list((await self.post(url, "cluster/member/list", {}, ASK_LIMIT_S))["members"])

    async def change(self, url: str, action: str, request: Json) -> Json:
        return await self.post(url, f"cluster/member/{action}", request, CHANGE_LIMIT_S)

    async def post(self, url: str, method: str, request: Json, limit_s: float) -> Json:
        try:
            async with asyncio.timeout(limit_s):
                return await self._gateway.post(url, method, request)
        except TimeoutError as error:
            raise ControlUnavailable(f"etcd at {url}: no answer in {limit_s:g} s") from error
