"""Whether a host has started, or has stopped, as seen from outside it."""

import asyncio
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import Any

import aiohttp

from rollbook.adapters.control_store.control import control_copy_ready
from rollbook.config import Config, tls


class Readiness:
    def __init__(self, config: Config, session: aiohttp.ClientSession) -> None:
        self._config = config
        self._session = session

    async def status(self, url: str) -> int | None:
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.get(url) as response:
                return response.status
        return None

    async def host(self, host: str) -> bool:
        if not control_copy_ready(self._config, host):
            return False
        for url in self._config.worker_urls(host):
            if await self.status(f"{url}/healthz") != 200:
                return await self._is_ready_though_kept_out(host)
        return True

    async def is_saving(self, url: str) -> bool:
        """Whether that worker says that a checkpoint is on its way to the archive, and has not failed."""
        archive = (await self._get(f"{url}/v1/status")).get("archive")
        return bool(archive and archive["saving"] and archive["failed"].keys().isdisjoint(archive["saving"]))

    async def is_claimed(self, urls: list[str]) -> bool:
        answers = await asyncio.gather(*(self._get(f"{url}/readyz") for url in urls))
        return any(each.get("claimed") for each in answers)

    async def is_under_notice(self, url: str) -> bool:
        return bool((await self._get(f"{url}/readyz")).get("noticed"))

    async def _is_ready_though_kept_out(self, host: str) -> bool:
        """One that is draining, removed or quarantined is not healthy, however long it runs.

        Its copies and its etcd member still count, so it is ready only once those are.
        """
        url = self._config.worker_urls(host)[0]
        hosts = (await self._get(f"{url}/v1/hosts")).get("hosts", ())
        serving = {each["name"] for each in hosts if each["state"] == "active" and not each["quarantined"]}
        if not hosts or host in serving:
            return False
        status = await self._get(f"{url}/v1/status")
        lacking = {*status.get("silent_hosts", [host]), *status.get("etcd_left_out", ())}
        return host not in lacking.union(*(shard["ailing"] for shard in status.get("shards", ())))

    async def _get(self, url: str) -> Any:
        """Empty if no answer came."""
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.get(
                url, headers={"Authorization": f"Bearer {self._config.token}"}
            ) as response:
                return await response.json()
        return {}


@asynccontextmanager
async def readiness(config: Config) -> AsyncIterator[Readiness]:
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=tls.https_ca(config)))
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(total=5)) as session:
        yield Readiness(config, session)
