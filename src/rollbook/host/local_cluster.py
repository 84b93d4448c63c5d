"""A whole cluster on this machine, with one process group for each host."""

import asyncio
import importlib.metadata
import time
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import msgspec

from rollbook.adapters.control import control_copy_ready, open_control
from rollbook.adapters.rendering import load_format
from rollbook.config import Config, ConfigError, http_url
from rollbook.host import machine
from rollbook.host.local_config import CONFIG_NAME, LOOPBACK, Plan, Wishes, plan
from rollbook.host.node import ONE_COPY
from rollbook.host.process import child, describe_exit, run_until_signalled
from rollbook.protocol.ports import ControlUnavailable

STOP_GRACE_S = 8.0
POLL_S = 0.1
REMINDER_S = 15.0


@dataclass
class _Part:
    """A host, or the stub model."""

    name: str
    command: list[str]
    log: Path
    pid: int = 0


def run_cluster(
    directory: Path, wishes: Wishes, stub_args: Sequence[str], say: Callable[[str], None]
) -> None:
    """Runs until signalled. Raises `ConfigError` if the cluster cannot start."""
    directory = directory.resolve()
    machine.raise_open_file_limit()
    with machine.claim_dir(directory, "rollbook up"):
        planned = plan(directory, wishes)
        config = planned.config
        if stub_args and planned.stub_port is None:
            raise ConfigError(f"--stub-args has no effect: this cluster uses {', '.join(config.upstreams)}.")
        if config.etcd_members():
            machine.find_etcd()
        if config.engine.tokenizer:  # One download and one clear error, rather than one from each worker.
            load_format(config.engine.tokenizer, config.engine.renderer)
        ports = [port for host in config.hosts for port in machine.host_ports(config, host.name)]
        ports += [planned.stub_port] if planned.stub_port else []
        machine.require_free_ports(LOOPBACK, ports, "Stop the program that has it, or choose another --port.")
        (directory / "cluster.json").unlink(missing_ok=True)
        machine.write_private(directory / CONFIG_NAME, msgspec.toml.encode(config))
        if len(config.hosts) == 1:
            say(ONE_COPY)
        run_until_signalled(_Cluster(directory, planned, stub_args, say).run())


class _Cluster:
    def __init__(
        self, directory: Path, planned: Plan, stub_args: Sequence[str], say: Callable[[str], None]
    ) -> None:
        self._directory = directory
        self._config: Config = planned.config
        self._stub_port = planned.stub_port
        self._say = say
        self._ready = False
        program = _rollbook_program()
        self._hosts: dict[str, _Part] = {}
        for host in self._config.hosts:
            log = self._config.host_dir(host.name) / "node.log"
            flags = ["--config", str(directory / CONFIG_NAME), "--host", host.name, "--log", str(log)]
            self._hosts[host.name] = _Part(f"Host {host.name}", [program, "node", *flags], log)
        self._parts = list(self._hosts.values())
        if self._stub_port:
            engine = self._config.engine
            command = [program, "stub", "--port", str(self._stub_port)]
            command += ["--tokenizer", engine.tokenizer] if engine.tokenizer else []
            command += ["--routed-experts", *stub_args] if engine.routed_experts else stub_args
            self._parts.insert(0, _Part("The stub model", command, directory / "stub.log"))

    async def run(self) -> None:
        started = time.monotonic()
        async with AsyncExitStack() as stack:
            if self._config.sqlite:
                # Being first in and last out starts one broker instead of a crowd, and sees it stop.
                control = await stack.enter_async_context(open_control(self._config))
                try:
                    await control.read()
                except ControlUnavailable as error:
                    raise ConfigError(str(error)) from error
            try:
                async with asyncio.TaskGroup() as group:
                    for part in self._parts:
                        group.create_task(self._run_part(part))
                    await self._wait_until_healthy()
                    self._announce(time.monotonic() - started)
                    await asyncio.Event().wait()
            except* ConfigError as errors:
                raise errors.exceptions[0] from None

    async def _run_part(self, part: _Part) -> None:
        """A part that dies stays dead."""
        part.log.parent.mkdir(mode=0o700, exist_ok=True)
        machine.sync_dir(self._directory)
        with open(part.log, "ab", opener=machine.open_private) as log:
            offset = log.tell()
            async with child(
                part.command, grace_s=STOP_GRACE_S, own_group=True, stdout=log, stderr=log
            ) as process:
                part.pid = process.pid
                outcome = describe_exit(await process.wait())
        if not self._ready:
            said = part.log.read_bytes()[offset:][-2000:].decode(errors="replace").strip()
            raise ConfigError(f"{part.name} {outcome} while starting. From {part.log}:\n{said}")
        self._say(f"{part.name} {outcome}. Its log is {part.log}.")

    async def _wait_until_healthy(self) -> None:
        config = self._config
        health_urls = {f"{url}/healthz": host for host in self._hosts for url in config.worker_urls(host)}
        reminded = time.monotonic()
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=5)) as session:

            async def status(url: str) -> int | None:
                with suppress(aiohttp.ClientError, TimeoutError):
                    async with session.get(url) as response:
                        return response.status
                return None

            async def late_part() -> _Part | None:
                if self._stub_port and await status(http_url((LOOPBACK, self._stub_port))) is None:
                    return self._parts[0]
                for url, host in health_urls.items():  # Stops at the first, to spare a busy machine.
                    if not control_copy_ready(config, host) or await status(url) != 200:
                        return self._hosts[host]
                return None

            while late := await late_part():
                if time.monotonic() - reminded > REMINDER_S:
                    reminded = time.monotonic()
                    self._say(f"{late.name} is not ready yet. Its log is {late.log}.")
                await asyncio.sleep(POLL_S)

    def _announce(self, took_s: float) -> None:
        config = self._config
        hosts = [
            {
                "name": name,
                "pid": part.pid,
                "dir": str(config.host_dir(name)),
                "command": part.command,
                "workers": config.worker_urls(name),
            }
            for name, part in self._hosts.items()
        ]
        path = self._directory / "cluster.json"
        description = msgspec.json.encode({"format": 1, "token": config.token, "hosts": hosts})
        machine.write_private(path, msgspec.json.format(description) + b"\n")
        self._ready = True
        model = "the stub" if self._stub_port else ", ".join(config.upstreams)
        self._say(
            f"Ready in {took_s:.1f} s: {len(hosts)} x {config.workers} workers, "
            f"control store {config.control}, model {model}.\n"
            f"Agents' base URL: {config.worker_urls('h0')[0]}/r/ROLLOUT/v1\n"
            f"The token and the other workers are in {path}. Ctrl-C stops the cluster."
        )


def _rollbook_program() -> str:
    """The `rollbook` command of this installation, which need not be on PATH."""
    for file in importlib.metadata.files("rollbook") or []:
        if file.name == "rollbook":
            return str(Path(file.locate()).resolve())
    raise ConfigError("This installation has no `rollbook` command. Install the package with pip or uv.")
