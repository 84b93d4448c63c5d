import fcntl
import os
import random
import socket
import tempfile
from contextlib import contextmanager, suppress
from pathlib import Path

# `rollbook up` may use 1,000 ports, but a small cluster uses only the first few, and the last for its stub.
# So blocks interleave: one's last port is the one that a later block leaves out. All are below the ephemeral
# range, so that no outgoing connection takes a port while its owner restarts.
OFFSETS = [*range(99), 999]
FIRST_PORTS = range(10_000, 19_000, 100)  # The drill picks its own ports from 20,000 up.
# For when many runners hold all of those. They are above Linux's ephemeral range.
SPARE_FIRST_PORTS = range(61_000, 64_500, 100)


@contextmanager
def port_block():
    """A `--port` for a cluster of up to 99 ports, which no other test process gets until this block ends."""
    locks = Path(tempfile.gettempdir()) / f"rollbook-test-ports-{os.getuid()}"
    locks.mkdir(exist_ok=True)
    for first in [*random.SystemRandom().sample(FIRST_PORTS, len(FIRST_PORTS)), *SPARE_FIRST_PORTS]:
        with open(locks / str(first), "w") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for offset in OFFSETS:
                    socket.create_server(("127.0.0.1", first + offset)).close()
            except OSError:
                continue
            yield first
            return
    raise RuntimeError("All blocks of test ports are taken. Run fewer tests at once.")


def listening(port):
    with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
        return True
    return False
