"""A whole cluster on this machine, with one process group for each host."""

import asyncio
import importlib.metadata
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import msgspec
from msgspec.structs import replace

from rollbook.adapters.control_store.control import open_control
from rollbook.adapters.net.listening import listens
from rollbook.config import Config, ConfigError, http_url, load, public_url, tls
from rollbook.host import machine
from rollbook.host.local_config import CONFIG_NAME, LOOPBACK, Plan, Wishes, plan, store
from rollbook.host.model_servers import note_vetted, vet
from rollbook.host.node import ONE_COPY
from rollbook.host.process import child, describe_exit, run_until_signalled, send
from rollbook.host.readiness import readiness
from rollbook.protocol.ports import ControlUnavailable
from rollbook.system.durable import make_directory, open_private, sync_directory, write_private
from rollbook.system.open_files import raise_open_file_limit

STOP_GRACE_S = 8.0
DRAIN_S = 3.0
"""With the whole cluster stopping, a call that finishes later has nowhere to go on."""
POLL_S = 0.1
REMINDER_S = 15.0


@dataclass
class _Part:
    """A host, or the stub model."""

    name: str
    command: list[str]
    log: Path
    process: asyncio.subprocess.Process | None = None


def run_cluster(directory: Path, wishes: Wishes, stub_args: Sequence[str], say: Callable[..., None]) -> None:
    """Runs until signalled. Raises `ConfigError` if the cluster cannot start."""
    directory = directory.resolve()
    machine.require_kernel()
    raise_open_file_limit()
    with machine.claim_dir(directory, "rollbook up"):
        planned = plan(directory, wishes)
        config = planned.config
        if stub_args and planned.stub_port is None:
            raise ConfigError(f"--stub-args has no effect: this cluster uses {_model_servers(config)}.")
        if config.etcd_members():
            machine.find_etcd()
        # One download and one clear error, rather than one from each worker.
        vet(config, ask=bool(wishes.upstreams or wishes.models))
        ports = [port for host in config.hosts for port in machine.host_ports(config, host.name)]
        machine.require_free_ports(config.listen, [0], "Give --listen an address of this machine.")
        advice = "Stop the program that has it, or choose another --port."
        machine.require_free_ports(config.listen, ports, advice)
        machine.require_free_ports(LOOPBACK, [planned.stub_port] if planned.stub_port else [], advice)
        (directory / "cluster.json").unlink(missing_ok=True)
        if config.certificates:
            from rollbook.host.certificates import issue  # Slow to import.

            issue(config)
        if planned.new_archive:
            with suppress(OSError):  # The status then says what is wrong with it.
                make_directory(planned.new_archive)
        store(directory, config)
        for host in config.hosts:
            note_vetted(config, config.host_dir(host.name))
        if len(config.hosts) == 1:
            say(ONE_COPY)
        cluster = _Cluster(directory, planned, stub_args, say)
        run_until_signalled(cluster.run(), cluster.hurry, cluster.give_notice)


class _Cluster:
    def __init__(
        self, directory: Path, planned: Plan, stub_args: Sequence[str], say: Callable[..., None]
    ) -> None:
        self._directory = directory
        self._config: Config = planned.config
        self._stub_port = planned.stub_port
        self._say = say
        self._ready = self._hurried = self._noticed = False
        program = _rollbook_program()
        self._hosts = {host.name: self._node(host.name) for host in self._config.hosts}
        self._parts = list(self._hosts.values())
        if self._stub_port:
            engine = self._config.engine
            command = [program, "stub", "--port", str(self._stub_port)]
            command += ["--tokenizer", engine.tokenizer] if engine.tokenizer else []
            command += ["--routed-experts", *stub_args] if engine.routed_experts else stub_args
            self._parts.insert(0, _Part("The stub model", command, directory / "stub.log"))

    def _node(self, host: str) -> _Part:
        log = self._config.host_dir(host) / "node.log"
        flags = ["--config", str(self._directory / CONFIG_NAME), "--host", host, "--log", str(log)]
        return _Part(f"Host {host}", [_rollbook_program(), "node", *flags], log)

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
                    try:
                        await self._follow_file(group)
                    finally:
                        await self._drain()
            except* ConfigError as errors:
                raise errors.exceptions[0] from None

    async def _follow_file(self, group: asyncio.TaskGroup) -> None:
        """Starts the hosts that `rollbook host add --dir` puts in the file, and stops those taken out."""
        while True:
            await asyncio.sleep(2 * POLL_S)
            try:
                config = load(self._directory / CONFIG_NAME)
            except ConfigError:
                continue  # Someone is editing it.
            if (hosts := config.hosts) == self._config.hosts:
                continue
            here = {host.address for host in hosts if host.name in self._hosts} or {config.listen, LOOPBACK}
            names = {host.name for host in hosts if host.address in here}
            for name in set(self._hosts) - names:
                if node := self._hosts.pop(name).process:
                    group.create_task(_retire(node, self._config, name))
            self._config = replace(self._config, hosts=hosts)
            for name in sorted(names - set(self._hosts)):
                part = self._hosts[name] = self._node(name)
                running = group.create_task(self._run_part(part))
                while not part.process and not running.done():
                    await asyncio.sleep(POLL_S / 10)
                self._say(f"Started host {name}. Its log is {part.log}.")
            self._describe()

    def hurry(self) -> None:
        self._hurried = True

    def give_notice(self) -> None:
        self._noticed = True

    async def _is_claimed(self) -> bool:
        async with readiness(self._config) as ready:
            return await ready.is_claimed([self._config.worker_urls(host)[0] for host in self._hosts])

    async def _drain(self) -> None:
        """Stops the workers while every keeper, and the stub model, still runs."""
        nodes = {name: part.process for name, part in self._hosts.items() if part.process}
        for node in nodes.values():
            send(node, signal.SIGCONT, whole_group=True)
        # SIGTERM to this process alone is a preemption notice only for a job that has claimed the cluster.
        notice = self._noticed and await self._is_claimed()
        for node in nodes.values():
            if notice:
                send(node, signal.SIGPWR)
            send(node, signal.SIGUSR1)
        started, said = time.monotonic(), False
        for name, node in nodes.items():
            for index in range(self._config.workers):
                while node.returncode is None and await listens(self._config.http_endpoint(name, index)):
                    waited = time.monotonic() - started
                    if self._hurried or (waited > DRAIN_S and not await self._has_a_save_due(name, index)):
                        for each in nodes.values():
                            send(each, signal.SIGUSR2)
                        return
                    if waited > 1 and not said:
                        said = True
                        self._say("Waiting for open calls and saves to finish. Ctrl-C again stops at once.")
                    await asyncio.sleep(POLL_S / 2)

    async def _has_a_save_due(self, host: str, worker: int) -> bool:
        url = self._config.worker_urls(host)[worker]
        async with readiness(self._config) as ready:
            return await ready.is_under_notice(url) or bool(
                self._config.archive and await ready.is_saving(url)
            )

    async def _run_part(self, part: _Part) -> None:
        """A part that dies stays dead."""
        part.log.parent.mkdir(mode=0o700, exist_ok=True)
        sync_directory(self._directory)
        with open(part.log, "ab", opener=open_private) as log:
            offset = log.tell()
            async with child(
                part.command, grace_s=STOP_GRACE_S, own_group=True, stdout=log, stderr=log
            ) as process:
                part.process = process
                outcome = describe_exit(await process.wait())
        if not self._ready:
            said = part.log.read_bytes()[offset:][-2000:].decode(errors="replace").strip()
            raise ConfigError(f"{part.name} {outcome} while starting. From {part.log}:\n{said}")
        self._say(f"{part.name} {outcome}. Its log is {part.log}.")

    async def _wait_until_healthy(self) -> None:
        reminded = time.monotonic()
        async with readiness(self._config) as ready:

            async def late_part() -> _Part | None:
                if self._stub_port and await ready.status(http_url((LOOPBACK, self._stub_port))) is None:
                    return self._parts[0]
                for host, part in self._hosts.items():  # Stops at the first, to spare a busy machine.
                    if not await ready.host(host):
                        return part
                return None

            while late := await late_part():
                if time.monotonic() - reminded > REMINDER_S:
                    reminded = time.monotonic()
                    self._say(f"{late.name} is not ready yet. Its log is {late.log}.")
                await asyncio.sleep(POLL_S)

    def _describe(self) -> Path:
        """A host on another machine has no `pid`."""
        config = self._config
        parts = {name: self._hosts.get(name) or self._node(name) for name in config.sites()}
        hosts = [
            {
                "name": name,
                "pid": part.process and part.process.pid,
                "dir": str(config.host_dir(name)),
                "command": part.command,
                "workers": config.worker_urls(name),
            }
            for name, part in parts.items()
        ]
        path = self._directory / "cluster.json"
        ca = {"ca": tls.https_ca(config)} if config.https else {}
        description = msgspec.json.encode({"format": 1, "token": config.token, **ca, "hosts": hosts})
        write_private(path, msgspec.json.format(description) + b"\n")
        return path

    def _announce(self, took_s: float) -> None:
        config, path = self._config, self._describe()
        self._ready = True
        for_agents = config.named_urls() or config.worker_urls(config.hosts[0].name)
        model = "the stub" if self._stub_port else _model_servers(config)
        self._say(
            f"Ready in {took_s:.1f} s: {len(config.hosts)} x {config.workers} workers, "
            f"control store {config.control}, model {model}.\n"
            f"Agents' base URL: {for_agents[0]}/r/ROLLOUT/v1\n"
            f"Status page: {config.worker_urls(config.hosts[0].name)[0]}/ "
            "takes the token that `rollbook read-token` prints.\n"
            f"The token and the other workers are in {path}. Ctrl-C stops the cluster.",
            ready=str(path),
        )


async def _retire(node: asyncio.subprocess.Process, config: Config, host: str) -> None:
    """It may have had a SIGTERM already, and a second one would cut its open calls short."""
    send(node, signal.SIGUSR1)
    for index in range(config.workers):
        while node.returncode is None and await listens(config.http_endpoint(host, index)):
            await asyncio.sleep(POLL_S)
    send(node, signal.SIGTERM)


def _model_servers(config: Config) -> str:
    return ", ".join(public_url(url) for table in config.tables().values() for url in table.upstreams)


@cache
def _rollbook_program() -> str:
    """The `rollbook` command of this installation, which need not be on PATH."""
    for file in importlib.metadata.files("rollbook") or []:
        if file.name == "rollbook":
            return str(Path(file.locate()).resolve())
    raise ConfigError("This installation has no `rollbook` command. Install the package with pip or uv.")
