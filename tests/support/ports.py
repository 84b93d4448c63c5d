import fcntl
import os
import socket
import tempfile
from contextlib import contextmanager
from pathlib import Path

BLOCK = 1000
# Below the ephemeral range, so that no outgoing connection takes a port while its owner restarts.
BLOCKS = range(10_000, 32_000, BLOCK)


@contextmanager
def port_block():
    """The first of 1,000 free loopback ports, which no other test process gets until this block ends."""
    locks = Path(tempfile.gettempdir()) / f"rollbook-test-ports-{os.getuid()}"
    locks.mkdir(exist_ok=True)
    for first in BLOCKS:
        with open(locks / str(first), "w") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for port in range(first, first + BLOCK):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first
            return
    raise RuntimeError(f"All {len(BLOCKS)} blocks of test ports are taken. Run fewer tests at once.")
