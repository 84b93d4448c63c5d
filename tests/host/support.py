"""Configurations and processes, for tests that start real hosts."""

import asyncio
import inspect
import os
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from rollbook.config import Config, Host
from rollbook.host.local_config import LOOPBACK
from tests.support import waiting

ROLLBOOK = str(Path(sys.executable).with_name("rollbook"))


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex((LOOPBACK, port)) == 0


def make_config(directory, port, hosts, **settings):
    settings.setdefault("upstreams", [f"http://{LOOPBACK}:{port + 999}/v1"])
    return Config(
        token="a-token-for-tests",
        hosts=[Host(f"h{i}", LOOPBACK, port + 20 * i, str(directory / f"h{i}")) for i in range(hosts)],
        workers=2,
        listen=LOOPBACK,
        **settings,
    )


def until(condition):
    return waiting.until(condition, inspect.getsource(condition.__code__).strip())


async def eventually(condition):
    return await asyncio.to_thread(until, condition)


def processes():
    """Each live process's id, group, session and command line."""
    for entry in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            state, _, group, session = (entry / "stat").read_text().rpartition(")")[2].split()[:4]
            if state not in "ZX":
                command = (entry / "cmdline").read_text(errors="replace").replace("\0", " ")
                yield int(entry.name), int(group), int(session), command


def group_members(leader):
    return {pid: command for pid, group, _, command in processes() if group == leader}


def running_in(directory):
    return {pid: command for pid, _, _, command in processes() if f"{directory}/" in command}


class Groups:
    """Starts process groups, and kills those that are left."""

    def __init__(self):
        self._started = []

    def start(self, *command, **options):
        self._started.append(subprocess.Popen(list(map(str, command)), start_new_session=True, **options))
        return self._started[-1]

    def kill(self, process):
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        until(lambda: not group_members(process.pid))

    def close(self):
        for process in self._started:
            if process.poll() is None:
                self.kill(process)
