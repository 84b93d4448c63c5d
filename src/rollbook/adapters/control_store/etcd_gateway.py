"""Requests to etcd's JSON gateway."""

import base64
import math
from collections.abc import AsyncIterator
from contextlib import suppress
from ssl import SSLContext
from typing import Any

import msgspec

from rollbook.config import public_url
from rollbook.protocol.ports import ControlFull, ControlUnavailable

Json = dict[str, Any]

IDLE_S = 600.0
"""How long an unused connection is kept, so that a checkpoint does not begin with a TLS handshake."""

_FULL = (
    "etcd has reached its quota, and takes no writes until its alarm is cleared. If rollbook runs etcd, the "
    "hosts see to that, and their logs say how it goes. Otherwise run `etcdctl compact REVISION`, "
    "`etcdctl defrag --cluster` and `etcdctl alarm disarm`, or raise `--quota-backend-bytes` and then disarm."
)


def encode(data: str | bytes) -> str:
    return base64.b64encode(data.encode() if isinstance(data, str) else data).decode()


def key_range(prefix: str) -> Json:
    # No UTF-8 text has the byte 0xff.
    return {"key": encode(prefix), "range_end": encode(prefix.encode() + b"\xff")}


class Gateway:
    """Callers set their own deadlines."""

    def __init__(self, tls: SSLContext | None = None) -> None:
        import aiohttp  # A third of a keeper's start, and only etcd needs it there.

        self._failures = aiohttp.ClientError, OSError, msgspec.DecodeError
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=tls or True, keepalive_timeout=IDLE_S),
            timeout=aiohttp.ClientTimeout(),
            # A member with no leader then fails at once, and ends its watches, instead of staying silent.
            headers={"Grpc-Metadata-hasleader": "true"},
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def post(self, url: str, method: str, request: Json) -> Json:
        """Sends the request once. Whatever the failure, it may have taken effect."""
        answer: Json = await self._send("POST", url, f"v3/{method}", request, Json)
        return answer

    async def members_at(self, peer_url: str) -> list[Json]:
        """The members in that one's own log. It answers on its peer port, with a quorum or without."""
        members: list[Json] = await self._send("GET", peer_url, "members", None, list[Json])
        return members

    async def _send(self, verb: str, url: str, path: str, request: Json | None, kind: type) -> Any:
        try:
            async with self._session.request(verb, f"{url}/{path}", json=request) as response:
                body = await response.read()
            if response.status == 200:
                return msgspec.json.decode(body, type=kind)
        except self._failures as error:
            raise ControlUnavailable(f"etcd at {public_url(url)}: {error}") from error
        said = body[:300].decode(errors="replace")
        if "database space exceeded" in said:
            raise ControlFull(_FULL)
        raise ControlUnavailable(f"etcd at {public_url(url)}: {response.status} {said!r}")

    async def probe(self, url: str) -> Json:
        """Succeeds only on a voting member that is in touch with a quorum."""
        return await self.post(url, "kv/range", {"key": encode("\0")})

    async def leads(self, url: str) -> bool:
        """By the member's own word. It asks no other."""
        status = await self.post(url, "maintenance/status", {})
        return "leader" in status and status["leader"] == status.get("header", {}).get("member_id")

    async def changes(self, url: str, prefix: str, after: int) -> AsyncIterator[tuple[float, list[Json]]]:
        """A revision and what was written up to it, until the watch breaks. Infinity if that is compacted."""
        request = {"create_request": key_range(prefix) | {"start_revision": after + 1}}
        with suppress(*self._failures):
            async with self._session.post(f"{url}/v3/watch", json=request) as response:
                unread = b""
                async for chunk in response.content.iter_any():
                    *lines, unread = (unread + chunk).split(b"\n")
                    for line in filter(None, lines):
                        result = msgspec.json.decode(line, type=Json).get("result", {"canceled": True})
                        if events := result.get("events"):
                            yield int(events[-1]["kv"]["mod_revision"]), [event["kv"] for event in events]
                        elif result.get("compact_revision"):
                            yield math.inf, []
                        if result.get("canceled") or result.get("compact_revision"):
                            return
