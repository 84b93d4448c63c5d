"""What the tests of this folder share."""

import subprocess
from contextlib import contextmanager

from tests.support.cluster import ROLLBOOK
from tests.support.http import fetch
from tests.support.ports import port_block
from tests.support.waiting import until


def listening(url):
    try:
        return fetch("GET", f"{url}/health").status == 200
    except OSError:
        return False


@contextmanager
def running_stub(*options):
    with port_block() as port:
        url = f"http://127.0.0.1:{port}"
        command = [ROLLBOOK, "stub", f"--port={port}", "--processes=3", "--seed=7", *options]
        with subprocess.Popen(command) as process:
            try:
                until(lambda: listening(url), "the stub")
                yield url, process
            finally:
                process.terminate()
