"""A cluster that the drill starts with `rollbook up`, and so may harm."""

import asyncio
import atexit
import contextlib
import os
import random
import shlex
import shutil
import signal
import socket
import sys
import time
from collections.abc import Iterable
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from msgspec import Struct
from msgspec.structs import replace

from rollbook.client import AsyncRollbook, RollbookError
from rollbook.client.cluster import Cluster
from rollbook.drill import processes
from rollbook.drill.errors import DrillError
from rollbook.drill.record import JUDGE
from rollbook.drill.settings import Settings
from rollbook.host.local_config import CONFIG_NAME, STUB_OFFSET
from rollbook.host.process import child

START_LIMIT_S = 180.0
STOP_GRACE_S = 15.0
SPARE_HOSTS = 5
"""Ports are set aside for this many more hosts."""


class Host(Struct):
    name: str
    pid: int
    """Leads the host's process group."""
    dir: str
    command: list[str]
    workers: list[str]


class _Description(Struct):
    hosts: list[Host]


class LocalCluster:
    def __init__(self, directory: Path, settings: Settings) -> None:
        self.directory = directory
        self.hosts: list[Host] = []
        self.pid = 0
        self._settings = settings
        self._port = self._added = 0
        self._log = directory.with_suffix(".log")
        self._children = AsyncExitStack()

    @property
    def workers(self) -> list[str]:
        return [url for host in self.hosts for url in host.workers]

    def session(self, **options: Any) -> aiohttp.ClientSession:
        """One that trusts the workers."""
        trust = Cluster.from_dir(self.directory).trust()
        return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust), **options)

    async def start(self) -> None:
        """Start it, or reopen it after `stop`."""
        settings, description = self._settings, self.directory / "cluster.json"
        self._port = self._port or free_ports((settings.hosts + SPARE_HOSTS) * (2 * settings.workers + 3))
        description.unlink(missing_ok=True)
        up = await self._spawn(
            [
                *(sys.executable, "-m", "rollbook", "up", f"--dir={self.directory}", f"--port={self._port}"),
                *(
                    f"--hosts={settings.hosts}",
                    f"--workers={settings.workers}",
                    f"--control={settings.control}",
                ),
                *([f"--racks={settings.racks}"] if settings.racks else ()),
                *([f"--shards={2 * settings.hosts}"] if settings.few_shards else ()),
                *(["--tls"] if settings.https and not settings.proxy else ()),
                f"--disk-quota={settings.quota_mib}",
                f"--move-mib-s={settings.move_mib_s}",
                f"--quarantine={settings.quarantine_s}",
                f"--rebuild-after={settings.rebuild_after_s}",
                *await self._models(),
            ]
        )
        deadline = time.monotonic() + START_LIMIT_S
        while not description.exists():
            if up.returncode is not None or time.monotonic() > deadline:
                said = self._log.read_text(errors="replace")[-2000:].strip()
                raise DrillError(f"`rollbook up` did not get ready. It said:\n{said}")
            await asyncio.sleep(0.05)
        self.pid = up.pid
        self.hosts = self._described()

    async def _models(self) -> list[str]:
        """The options for them. A judge is the same stub, so that the checks can foretell its tokens."""
        settings = self._settings
        stub = "--ranks 2" if settings.servers > 1 else f"--processes {settings.process_count}"
        stub += f" --seed {settings.stub_seed}"
        # A model goes on from saved tokens after a restart too.
        stub += f" --memory {shlex.quote(str(self.directory.with_name('stub-memory')))}"
        if not settings.profile.judged and settings.servers == 1:
            engine = f"--tokenizer={settings.tokenizer}", f"--save-every={settings.save_every_s}"
            return [*engine, f"--stub-args={stub}"]
        ports = [self._port + STUB_OFFSET - number for number in range(settings.servers)]
        for port in ports:
            await self._spawn(
                [sys.executable, "-m", "rollbook", "stub", f"--port={port}", *shlex.split(stub)]
            )
        servers = {
            "upstreams": [f"http://127.0.0.1:{port}/v1" for port in ports],
            "save_every_s": settings.save_every_s,
        }
        tables = self.directory.with_name("models.toml")
        tables.write_bytes(
            msgspec.toml.encode({"models": {"stub": servers, JUDGE: servers | {"train": False}}})
        )
        return [f"--models={tables}"]

    async def stop(self) -> None:
        await self._children.aclose()

    async def replace_with_larger(self, hosts: int) -> None:
        """Kill every host, erase its disk, and start a new cluster with the same token, CA and ports."""
        for host in self.hosts:
            self.signal_host(host, signal.SIGKILL)
        await self.stop()
        file = self.directory / CONFIG_NAME
        config = msgspec.toml.decode(file.read_bytes())
        old = self.directory.rename(self.directory.with_suffix(".old"))
        first, size = config["hosts"][0], 2 * self._settings.workers + 3
        config["hosts"] = [first | {"name": f"h{i}", "port": self._port + i * size} for i in range(hosts)]
        self.directory.mkdir(mode=0o700)
        if certificates := config.get("certificates"):
            (old / Path(certificates).name).rename(self.directory / Path(certificates).name)
        shutil.rmtree(old)
        file.touch(mode=0o600)
        file.write_bytes(msgspec.toml.encode(config))
        self._settings = replace(self._settings, hosts=hosts)
        await self.start()

    async def add_host(self) -> Host:
        """Returns once `rollbook up` has started it."""
        self._added += 1
        name = f"h{self._settings.hosts + self._added - 1}"
        await self.operate("add", name, "--no-wait")
        async with asyncio.timeout(START_LIMIT_S):
            while not (new := [host for host in self._described() if host.name == name]):
                await asyncio.sleep(0.05)
        self.hosts += new
        return new[0]

    async def operate(self, *words: str) -> None:
        """Run `rollbook host`."""
        command = [sys.executable, "-m", "rollbook", "host", *words, f"--dir={self.directory}"]
        if await asyncio.wait_for((await self._spawn(command)).wait(), START_LIMIT_S):
            said = self._log.read_text(errors="replace")[-500:].strip()
            raise DrillError(f"`rollbook host {' '.join(words)}` failed:\n{said}")

    def _described(self) -> list[Host]:
        return msgspec.json.decode((self.directory / "cluster.json").read_bytes(), type=_Description).hosts

    async def start_host(self, host: Host) -> None:
        """Bring a dead host back, with whatever is in its directory now."""
        host.pid = (await self._spawn(host.command)).pid

    def signal_host(self, host: Host, number: int) -> None:
        os.killpg(host.pid, number)

    def process_of(self, host: Host, word: str) -> int:
        """The process on that host that has this word in its command, such as `rollbook.server.keeper`."""
        for process in processes.running():
            if process.group == host.pid and any(word == os.path.basename(each) for each in process.command):
                return process.pid
        raise DrillError(f"Host {host.name} has no process with {word} in its command.")

    async def worker_pid(self, url: str) -> int:
        await self.until_healthy([url])
        async with self.session() as session, session.get(f"{url}/healthz") as response:
            return int((await response.json())["pid"])

    async def until_healthy(self, urls: Iterable[str], limit_s: float = 90) -> None:
        """It releases a host that is quarantined, as an operator would who had mended it."""
        deadline = time.monotonic() + limit_s
        async with self.session(timeout=aiohttp.ClientTimeout(total=3)) as session:
            for url in urls:
                while not await self._is_healthy(session, url):
                    if time.monotonic() > deadline:
                        raise DrillError(f"Worker {url} was not healthy within {limit_s:g} s.")
                    await asyncio.sleep(0.1)

    async def _is_healthy(self, session: aiohttp.ClientSession, url: str) -> bool:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(f"{url}/healthz") as response:
                said = await response.json()
            if "quarantined" in said.get("problem", ""):
                with contextlib.suppress(RollbookError):
                    await AsyncRollbook.from_dir(self.directory).release_host(
                        said["worker"].partition("/")[0]
                    )
            return response.status == 200
        return False

    async def _spawn(self, command: list[str]) -> asyncio.subprocess.Process:
        shim = shim_environment(self.directory, self._settings.segment_kib)
        env = os.environ | shim if self._settings.disk_shim else None
        with self._log.open("ab") as log:
            starting = child(command, grace_s=STOP_GRACE_S, own_group=True, stdout=log, stderr=log, env=env)
            return await self._children.enter_async_context(starting)


def free_ports(count: int) -> int:
    """A value for `up --port`, below the ports that the kernel hands to outgoing connections."""
    for first in random.SystemRandom().sample(range(20_000, 31_000, 100), 100):
        with contextlib.suppress(OSError), contextlib.ExitStack() as claims:
            # Until this process ends, so that no other drill takes them while a host is starting or dead.
            for block in range(first, first + count, 100):
                claims.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0rollbook-drill-ports-{block}")
            for port in (*range(first, first + count), first + 999):
                socket.create_server(("127.0.0.1", port)).close()
            atexit.register(claims.pop_all().close)
            return first
    raise DrillError(f"Found no {count} free ports in a row between 20000 and 32000.")


def shim_environment(cluster: Path, segment_kib: int = 0) -> dict[str, str]:
    paths = [str(Path(__file__).with_name("shim")), os.environ.get("PYTHONPATH")]
    return {
        "PYTHONPATH": os.pathsep.join(filter(None, paths)),
        "ROLLBOOK_DRILL_DISKS": str(cluster / "disks"),
        "ROLLBOOK_DRILL_SEGMENT_KIB": str(segment_kib),
    }
