"""The model servers behind a worker."""

import asyncio
import logging
import socket
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from hashlib import sha256
from typing import Any, Self, TypeVar

import aiohttp

from rollbook.adapters.client_socket import keep_alive
from rollbook.core.errors import ApiError
from rollbook.wire.engine import Aborted, Generation, read_generation

log = logging.getLogger(__name__)
T = TypeVar("T")

_IDLE_S = 3  # vLLM and SGLang close idle connections after 5 s.
_CONNECT_S = 5
_AVOID_S = 5
_BACK_OFF_S = 0.25
_RETRIES = 3
"""Servers that refuse a connection do not use these up, so a call gets past any number of dead ones."""


class Rejected(ApiError):
    """A model server's 4xx, which the client gets as it is."""

    def __init__(self, status: int, body: bytes, headers: Mapping[str, str]) -> None:
        super().__init__(status, "upstream_rejected", f"The model server answered {status}.")
        self.body = body
        self.headers = {name: headers[name] for name in ("Content-Type", "Retry-After") if name in headers}


class Upstreams:
    """Sends each rollout to one server, whose prefix cache then has its history, or else to the next best."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._urls = list(dict.fromkeys(url.rstrip("/") for url in urls))
        self._avoid_until = dict.fromkeys(self._urls, float("-inf"))

    async def __aenter__(self) -> Self:
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=_IDLE_S, socket_factory=_new_socket),
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=_CONNECT_S),
            cookie_jar=aiohttp.DummyCookieJar(),
            headers={"Content-Type": "application/json", "Accept-Encoding": "identity"},
        )
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    def ranking(self, rollout: str) -> list[str]:
        """Rendezvous hashing: the same in every process, and a lost server moves only its own rollouts."""
        return sorted(self._urls, key=lambda url: sha256(f"{rollout} {url}".encode()).digest())

    async def generate(self, rollout: str, body: bytes) -> Generation:
        """Raises `Rejected`, a 502 or a 503. Cancelling closes the connection, which stops the engine."""
        return await self._ask(rollout, "POST", "/chat/completions", body, read_generation)

    async def models(self, rollout: str) -> bytes:
        return await self._ask(rollout, "GET", "/models", None, bytes)

    async def _ask(
        self, rollout: str, method: str, path: str, body: bytes | None, read: Callable[[bytes], T]
    ) -> T:
        now = asyncio.get_running_loop().time
        ranking = self.ranking(rollout)
        tries: Counter[str] = Counter()
        failures = 0
        for _ in range(len(ranking) + _RETRIES):
            url = min(ranking, key=lambda url: (self._avoid_until[url] > now(), tries[url]))
            if tries[url]:
                await asyncio.sleep(_BACK_OFF_S * tries[url])
            tries[url] += 1
            try:
                return read(await self._exchange(method, url + path, body))
            except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
                problem = f"could not be reached ({error.strerror or 'timed out'})"
                if self._avoid_until[url] <= now():
                    log.warning("Model server %r %s", _public(url), problem)
                self._avoid_until[url] = now() + _AVOID_S
                continue
            except Aborted:
                problem = "aborted the generation"
            except aiohttp.ClientResponseError as error:
                problem = f"answered {error.status}"
            except aiohttp.ClientError as error:
                problem = f"did not answer ({type(error).__name__})"
            failures += 1
            if failures > _RETRIES:
                break
        raise ApiError(
            503,
            "upstream_unavailable",
            f"No model server gave a reply in {tries.total()} tries. The last, {_public(url)}, {problem}.",
        )

    async def _exchange(self, method: str, url: str, body: bytes | None) -> bytes:
        async with self._session.request(method, url, data=body, allow_redirects=False) as response:
            answer = await response.read()
        if 400 <= response.status < 500:
            raise Rejected(response.status, answer, response.headers)
        if response.status != 200:
            raise aiohttp.ClientResponseError(response.request_info, (), status=response.status)
        return answer


def _public(url: str) -> str:
    """Without the user and password that it may hold."""
    return url.split("://")[-1].rpartition("@")[2]


def _new_socket(address: tuple[Any, ...]) -> socket.socket:
    """A generation has no time limit, so only keep-alive probes reveal a server that lost power."""
    sock = socket.socket(*address[:3])
    keep_alive(sock, every_s=5, count=6)
    return sock
