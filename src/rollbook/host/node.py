"""One host: its keeper, its workers and perhaps an etcd member, all in this process's group."""

import asyncio
import logging
import os
import sys
from collections.abc import Coroutine, Sequence
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any, NoReturn

from rollbook.config import Config, ConfigError, load
from rollbook.host import machine
from rollbook.host.process import child, keep_running, run_until_signalled

log = logging.getLogger(__name__)

STOP_GRACE_S = 3.0
ONE_COPY = "This cluster has one host, so the ledger has one copy: losing that disk loses it."

Job = Coroutine[Any, Any, NoReturn]


def run_node(config_path: Path, host: str, log_path: Path | None = None) -> None:
    """Runs until signalled. Raises `ConfigError` if the host cannot start."""
    config = load(config_path)
    directory = config.host_dir(host)
    etcd = machine.find_etcd() if host in config.etcd_members() else None
    os.umask(0o077)
    open_files = machine.raise_open_file_limit()
    with machine.claim_dir(directory, "rollbook node") as lock:
        machine.require_free_ports(
            config.listen, machine.host_ports(config, host), f"Free it, or change `port` in {config_path}."
        )
        try:
            directory.chmod(0o700)
            if log_path:
                _send_output_to(log_path)
        except OSError as error:
            raise ConfigError(f"Cannot start host {host}: {error}") from error
        logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {host} %(levelname)s %(message)s")
        log.info(
            "starting %d workers, with data in %s and %d open files", config.workers, directory, open_files
        )
        if len(config.hosts) == 1:
            log.warning(ONE_COPY)
        run_until_signalled(_supervise(config, config_path.absolute(), host, etcd, lock))
        log.info("stopped")


def _send_output_to(path: Path) -> None:
    with path.open("ab") as file:
        for descriptor in (1, 2):
            os.dup2(file.fileno(), descriptor)


async def _supervise(config: Config, config_path: Path, host: str, etcd: str | None, lock: int) -> None:
    def server(name: str, module: str, *arguments: str) -> Job:
        command = [sys.executable, "-P", "-m", module, "--config", str(config_path), "--host", host]

        async def run() -> int:
            # Each child shares the lock, so that no new node starts beside a keeper that is still dying.
            async with child([*command, *arguments], grace_s=STOP_GRACE_S, pass_fds=[lock]) as process:
                log.info("%s has pid %d", name, process.pid)
                return await process.wait()

        return keep_running(name, run)

    tiers = [
        [server("keeper", "rollbook.server.keeper")],
        [server(f"worker {i}", "rollbook.server.worker", "--index", str(i)) for i in range(config.workers)],
    ]
    if etcd:
        from rollbook.host.etcd_member import Member  # Slow to import, and most hosts have no member.

        tiers.insert(0, [keep_running("etcd", Member(config, host, etcd, lock).run)])
    await _run_tiers(tiers)


async def _run_tiers(tiers: Sequence[Sequence[Job]]) -> None:
    """Starts all at once. Stops the last tier first, as each needs those before it to finish its work."""
    running = [[asyncio.create_task(job) for job in tier] for tier in tiers]
    async with AsyncExitStack() as stack:
        for tier in running:
            stack.push_async_callback(_cancel, tier)
        everything = [task for tier in running for task in tier]
        failed, _ = await asyncio.wait(everything, return_when=asyncio.FIRST_COMPLETED)
        failed.pop().result()


async def _cancel(tasks: Sequence[asyncio.Task[NoReturn]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
