"""Keeping a node from starting among hosts that it cannot talk to, which would stop their run."""

import asyncio
import ssl
from contextlib import suppress

import msgspec

from rollbook.adapters.net import rpc
from rollbook.config import Config, ConfigError, tls
from rollbook.system.release import release

_ANSWER_S = 1.5
_VERSION_S = 5.0


def require_same_protocol(config: Config, host: str) -> None:
    """One stray host must not keep the others from restarting, so most of those that answer decide."""
    asyncio.run(_require(config, [each.name for each in config.hosts if each.name != host]))


async def _require(config: Config, hosts: list[str]) -> None:
    found = dict(zip(hosts, await asyncio.gather(*(_protocol(config, host) for host in hosts)), strict=True))
    others = [host for host, spoken in found.items() if spoken not in (None, rpc.FORMAT)]
    if len(others) > list(found.values()).count(rpc.FORMAT):
        raise ConfigError(
            f"This is rollbook {release()}, with protocol {rpc.FORMAT}, but host {others[0]} runs "
            f"{await _release(config, others[0])}, with protocol {found[others[0]]}. They cannot work "
            f"together. Start that release here, or first stop all hosts that differ: {', '.join(others)}."
        )


async def _protocol(config: Config, host: str) -> int | None:
    with suppress(OSError, asyncio.IncompleteReadError):
        async with asyncio.timeout(_ANSWER_S):
            return await rpc.format_of(config, host)
    return None


async def _release(config: Config, host: str) -> str:
    import aiohttp  # Slow to import.

    trust = ssl.create_default_context(cafile=ca) if (ca := tls.https_ca(config)) else True
    with suppress(aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(_VERSION_S)) as http,
            http.get(f"{config.worker_urls(host)[0]}/readyz", ssl=trust) as response,
        ):
            return f"rollbook {msgspec.json.decode(await response.read(), type=_Health).version}"
    return "another release"


class _Health(msgspec.Struct):
    version: str = "0.3.0 or earlier"
