"""The version of etcd, and whether a server takes the requests that a run will send."""

import asyncio
import subprocess
from contextlib import aclosing

import aiohttp

from rollbook.adapters.control_store.etcd_gateway import Gateway, encode
from rollbook.config import Config, ConfigError, public_url, tls
from rollbook.doctor.finding import Check, Finding
from rollbook.host.etcd_command import version_in
from rollbook.host.machine import find_etcd
from rollbook.protocol.ports import ControlUnavailable

PATIENCE_S = 5
_STALE_READS_FIXED = {(3, 4): 42, (3, 5): 28, (3, 6): 9, (3, 7): 0}
_UPGRADE = "Install etcd 3.5.28, 3.6.9, or a later release up to 3.7."
_GATEWAY = (
    "It needs a quorum, room, no user passwords, and its JSON gateway. "
    "Under --config-file, that takes `enable-grpc-gateway: true`."
)


def judge(check: Check, said: str) -> Finding:
    if not (found := version_in(said)):
        return check.fail(f"It gave no version, but {said[:200]!r}.", f"Check that this is etcd. {_UPGRADE}")
    version, series, patch = ".".join(map(str, found)), found[:2], found[2]
    if series < (3, 4):
        return check.fail(f"Version {version} has no learners, and rollbook needs 3.4 or later.", _UPGRADE)
    if series not in _STALE_READS_FIXED:
        return check.warn(f"Version {version} is newer than any that rollbook knows.", _UPGRADE)
    if patch < _STALE_READS_FIXED[series]:
        return check.warn(
            f"Version {version} can serve a stale read after a pause of its process.",
            f"The run can go ahead, since rollbook's reads avoid that path. {_UPGRADE}",
        )
    return check.ok(f"Version {version}.")


def program() -> Finding:
    try:
        path = find_etcd()
        done = subprocess.run([path, "--version"], capture_output=True, timeout=PATIENCE_S)
    except ConfigError:
        return Check("etcd", "this machine").fail(
            "This host runs a member, and has no `etcd` on PATH.", _UPGRADE
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        return Check("etcd", path).fail(f"It does not run: {error}.", _UPGRADE)
    return judge(Check("etcd", path), (done.stdout + done.stderr).decode(errors="replace"))


async def server(config: Config, url: str) -> Finding:
    check = Check("etcd", public_url(url))
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(PATIENCE_S)) as session,
            session.get(
                f"{url.rstrip('/')}/version", ssl=tls.for_etcd(config) or True, allow_redirects=False
            ) as answer,
        ):
            version = judge(check, await answer.text(errors="replace"))
    except (aiohttp.ClientError, OSError, ConfigError) as error:
        found = f"It did not answer: {str(error) or 'timed out'}."
        return check.fail(found, "Start it, or correct `etcd` and `etcd_certificates`.")
    if version.level != "fail" and (why := await _why_unusable(config, url.rstrip("/"))):
        return check.fail(f"{version.found} But {why}.", _GATEWAY)
    return version


async def _why_unusable(config: Config, url: str) -> str | None:
    """It changes nothing. The transaction could write, as the run's do, but its branch is never taken."""
    key, doing = encode("rollbook/format"), "a read"
    try:
        async with aclosing(Gateway(tls.for_etcd(config))) as gateway, asyncio.timeout(PATIENCE_S):
            await gateway.probe(url)
            doing = "a transaction"
            never = {"key": key, "target": "VERSION", "result": "LESS", "version": 0}
            await gateway.post(
                url, "kv/txn", {"compare": [never], "success": [{"request_put": {"key": key}}]}
            )
    except (ControlUnavailable, TimeoutError) as error:
        return f"{doing} failed: {str(error) or 'it timed out'}"
    return None
