"""What a start needs of the machine: a private directory, free ports, open files, a kernel and etcd."""

import fcntl
import os
import shutil
import socket
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from rollbook.adapters.net import kernel_check as kernel
from rollbook.config import Config, ConfigError
from rollbook.system.durable import make_directory

LOCK_WAIT_S = 2.0


@contextmanager
def claim_dir(path: Path, command: str) -> Iterator[int]:
    """Creates and locks a private directory. The lock lasts while any process has the yielded descriptor."""
    try:
        make_directory(path)
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise ConfigError(f"Cannot use the directory {path}: {error.strerror}.") from error
    try:
        deadline = time.monotonic() + LOCK_WAIT_S  # Processes that were just killed take a moment to go.
        while not _try_lock(descriptor):
            if time.monotonic() > deadline:
                raise ConfigError(f"{path} is in use by another `{command}`. Stop that one first.")
            time.sleep(0.02)
        yield descriptor
    finally:
        os.close(descriptor)


def is_claimed(path: Path) -> bool:
    """Whether a running node has this directory. The doctor's disk check reports one that cannot be used."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    except OSError:
        return False
    try:
        return not _try_lock(descriptor)
    finally:
        os.close(descriptor)


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def has_ended(pid: int) -> bool:
    """Also if its parent has yet to wait for it."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    except OSError:
        return True


def host_ports(config: Config, host: str) -> range:
    first = config.http_endpoint(host, 0)[1]
    unused = 0 if config.etcd_members() else 2
    return range(first, first + config.ports_per_host - unused)


def try_port(address: str, port: int) -> None:
    socket.create_server(
        (address, port), family=socket.AF_INET6 if ":" in address else socket.AF_INET
    ).close()


def cause(error: OSError) -> str:
    """Without the address that `socket` adds to its message."""
    return os.strerror(error.errno) if error.errno and error.errno > 0 else error.strerror or "no answer"


def require_free_ports(address: str, ports: Iterable[int], advice: str) -> None:
    deadline = time.monotonic() + LOCK_WAIT_S
    for port in ports:
        while True:
            try:
                try_port(address, port)
                break
            except OSError as error:
                if time.monotonic() > deadline:
                    raise ConfigError(
                        f"Cannot listen on port {port} of {address}: {cause(error)}. {advice}"
                    ) from error
                time.sleep(0.02)


def require_kernel() -> None:
    if problem := kernel.problem():
        raise ConfigError(f"{problem} {kernel.ADVICE}")


def find_etcd() -> str:
    if path := shutil.which("etcd"):
        return path
    raise ConfigError(
        "`etcd` is not on PATH. Install version 3.4 or later: `apt-get install etcd-server` on Debian or "
        "Ubuntu, or `conda install -c conda-forge etcd`. A cluster on one machine can use SQLite instead."
    )
