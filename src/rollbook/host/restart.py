"""Restarting a node in place: it drains, stops its processes, and runs its own command again.

It keeps its process id and its agents' ports, and takes up whatever release and settings are now on disk.
"""

import asyncio
import logging
import os
import secrets
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from rollbook.config import Config, ConfigError
from rollbook.host import machine
from rollbook.host.agent_ports import AgentPorts
from rollbook.host.releases import require_same_protocol
from rollbook.protocol import timing

log = logging.getLogger(__name__)

SIGNAL = signal.SIGURG
"""Processes ignore it by default, so it does no harm at a wrong moment, or to a wrong process."""
_FILE = "node.pid"
_START_S = 300.0
_LOOK_S = 0.2


def withdraw(directory: Path) -> None:
    (directory / _FILE).unlink(missing_ok=True)


def _ports(config: Config, host: str) -> list[int]:
    return [*machine.host_ports(config, host), *config.agents_ports(host)]


def announce(config: Config, host: str) -> None:
    """Says which process takes the signal, and its ports. The random word tells one start from the next."""
    words = os.getpid(), secrets.token_hex(8), *_ports(config, host)
    try:
        (config.host_dir(host) / _FILE).write_text(" ".join(map(str, words)) + "\n")
    except OSError as error:  # A host whose disk is full must still start.
        log.warning("`rollbook node --restart` will not find this node: %s", error)


def start_again(ports: AgentPorts) -> NoReturn:
    words = [word for word in sys.orig_argv[1:] if word != "--moved"]
    os.execve(sys.executable, [sys.executable, *words], os.environ | ports.bequeath())


def _announced(directory: Path) -> str:
    """Empty unless a node runs there, and has come far enough to take the signal."""
    with suppress(OSError):
        if (text := (directory / _FILE).read_text()).endswith("\n") and machine.is_claimed(directory):
            return text
    return ""


def restart_node(config: Config, host: str, drain_s: float) -> None:
    """Asks the running node to restart, and returns once the next host may. Raises `ConfigError` if not."""
    if not (before := _announced(directory := config.host_dir(host))):
        raise ConfigError(
            f"No node that can restart in place runs in {directory}, or this user may not read that. "
            "One from before 0.4.0 must be stopped and started."
        )
    require_same_protocol(config, host)  # Now, since its successor could only refuse to start.
    pid, held = int(before.split()[0]), before.split()[2:]
    if held:  # An earlier release does not say.
        new = [port for port in _ports(config, host) if str(port) not in held]
        machine.require_free_ports(config.listen, new, "Free it, or change the file. The node runs on.")
    try:
        os.kill(pid, SIGNAL)
        asyncio.run(
            asyncio.wait_for(_await_health(config, host, pid, before), timing.RESTART + drain_s + _START_S)
        )
    except TimeoutError:
        raise ConfigError(f"Host {host} is not healthy yet. `rollbook status` says why.") from None
    except ProcessLookupError:
        raise ConfigError(f"The node of host {host} has stopped, and its log says why.") from None
    except PermissionError:
        raise ConfigError(f"Only the user of process {pid}, or root, may restart it.") from None


async def _await_health(config: Config, host: str, pid: int, before: str) -> None:
    from rollbook.host.readiness import readiness  # Slow to import.

    async with readiness(config) as ready:
        while _announced(config.host_dir(host)) in ("", before) or not await ready.host(host):
            if machine.has_ended(pid):
                raise ProcessLookupError
            await asyncio.sleep(_LOOK_S)
