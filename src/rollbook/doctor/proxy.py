"""Whether the workers notice a client that leaves, when it came through a proxy."""

import asyncio
import secrets
import socket
import struct
from collections.abc import Awaitable, Callable
from contextlib import suppress

import aiohttp
from yarl import URL

from rollbook.adapters.net.client_socket import ignore_peer
from rollbook.client.cluster import Cluster
from rollbook.config import public_url
from rollbook.doctor.finding import Check, Finding

ARRIVAL_S = 10.0
NOTICE_S = 2.0
NOTICE_SILENCE_S = 8.0
LONG_REQUEST_BYTES = 4 * 2**20

_PASS_ON = "Set `proxy_ignore_client_abort off` in nginx, or `option abortonclose` in HAProxy."
_KEEP_ALIVE = (
    "Add `so_keepalive=1:1:2` to nginx's `listen`. In HAProxy set `option clitcpka`, `clitcpka-idle 1s`, "
    "`clitcpka-intvl 1s` and `clitcpka-cnt 2`."
)
_ROUTE = "Start the cluster and the proxy, pass /r/ on to the workers, and run this where they are in reach."
_KEPT = "so a checkpoint can hold a call that no agent received"


class _Lost(Exception):
    """The probe did not stay at a worker."""


async def disconnects(cluster: Cluster, proxy: str) -> list[Finding]:
    check = Check("proxy", public_url(proxy))
    connector = aiohttp.TCPConnector(ssl=cluster.trust())
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(3)) as session:

        def probe() -> _Probe:
            return _Probe(cluster, URL(proxy), session)

        try:
            closed, reset = await probe().leave(_close, NOTICE_S), await probe().leave(_reset, NOTICE_S)
            vanished = await probe().leave(ignore_peer, NOTICE_SILENCE_S) if closed and reset else None
        except _Lost as error:
            return [check.fail(str(error), _ROUTE)]
        if not (closed and reset):
            findings = [
                check.fail(f"It hides a client that {'resets' if closed else 'closes'}, {_KEPT}.", _PASS_ON)
            ]
        elif not vanished:
            found = f"It hides a client that vanishes, for {NOTICE_SILENCE_S:.0f} s at least, {_KEPT}."
            findings = [check.warn(found, _KEEP_ALIVE)]
        else:
            found = (
                f"Workers notice a client that closes or resets, or in {vanished:.1f} s one that vanishes."
            )
            findings = [check.ok(found)]
        try:
            await probe().leave(_reset, 0, size=LONG_REQUEST_BYTES)
        except _Lost as error:
            advice = "Let it take long histories: `client_max_body_size 64m` in nginx."
            findings.append(check.fail(f"A request of 4 MiB did not get through. {error}", advice))
        return findings


def _close(sock: socket.socket) -> None:
    sock.shutdown(socket.SHUT_WR)


def _reset(sock: socket.socket) -> None:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


class _Probe:
    """The proxy sees only the key of a rollout that does not exist."""

    def __init__(self, cluster: Cluster, proxy: URL, session: aiohttp.ClientSession) -> None:
        rollout = f"doctor-{secrets.token_hex(8)}"
        self._cluster, self._proxy, self._session = cluster, proxy, session
        self._path, self._key = f"/r/{rollout}/v1/probe", f"Bearer {cluster.key(rollout)}"

    async def leave(
        self, how: Callable[[socket.socket], None], within_s: float, size: int = 2
    ) -> float | None:
        """How long the worker took to notice, if it did."""
        reader, writer = await self._send(size)
        answer = asyncio.ensure_future(reader.read(200))
        try:
            worker = await self._arrival(answer)
            how(writer.get_extra_info("socket"))
            if how is _reset:
                writer.transport.abort()
            return await _until(lambda: self._is_gone(worker), within_s)
        finally:
            answer.cancel()
            with suppress(OSError, asyncio.CancelledError):
                await answer
            with suppress(OSError):
                _reset(writer.get_extra_info("socket"))
            writer.transport.abort()

    async def _send(self, size: int) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        proxy = self._proxy
        trust = self._cluster.trust() if proxy.scheme == "https" else None
        try:
            connecting = asyncio.open_connection(proxy.raw_host, proxy.port, ssl=trust)
            reader, writer = await asyncio.wait_for(connecting, ARRIVAL_S)
        except OSError as error:
            raise _Lost(f"Cannot connect to it: {str(error) or 'timed out'}.") from error
        head = (
            f"POST {proxy.raw_path.rstrip('/')}{self._path} HTTP/1.1\r\n"
            f"Host: {proxy.host_port_subcomponent}\r\nAuthorization: {self._key}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {size}\r\n\r\n"
        )
        writer.write(head.encode() + b"{}".ljust(size))
        return reader, writer

    async def _arrival(self, answer: asyncio.Future[bytes]) -> str:
        workers, now = self._cluster.urls, asyncio.get_running_loop().time
        deadline = now() + ARRIVAL_S
        while not answer.done() and now() < deadline:
            present = await asyncio.gather(*map(self._is_present, workers))
            if any(present):
                return workers[present.index(True)]
            await asyncio.wait([answer], timeout=0.05)
        if not answer.done():
            raise _Lost(f"No worker that this machine can reach saw the request in {ARRIVAL_S:.0f} s.")
        said = b"" if answer.exception() else answer.result().partition(b"\r\n")[0]
        raise _Lost(f"It answered {said.decode(errors='replace')!r}." if said else "It hung up.")

    async def _is_gone(self, worker: str) -> bool:
        if (present := await self._is_present(worker)) is None:
            raise _Lost(f"The worker at {worker} stopped answering.")
        return not present

    async def _is_present(self, worker: str) -> bool | None:
        headers = {"Authorization": self._key}
        with suppress(aiohttp.ClientError, OSError, ValueError, KeyError):
            async with self._session.get(
                worker + self._path, headers=headers, allow_redirects=False
            ) as answer:
                return bool((await answer.json())["present"])
        return None


async def _until(holds: Callable[[], Awaitable[bool]], within_s: float) -> float | None:
    """It must hold twice running, since a keep-alive probe on its way looks like silence."""
    now = asyncio.get_running_loop().time
    began, before = now(), False
    while now() < began + within_s:
        if (held := await holds()) and before:
            return now() - began
        before = held
        await asyncio.sleep(0.1)
    return None
