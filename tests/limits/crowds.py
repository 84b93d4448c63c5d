"""Sending crowds to a real worker, and watching its memory."""

import re
from contextlib import contextmanager
from pathlib import Path

from tests.support.cluster import health
from tests.support.http import Exchange, bearer


def send(scene, method, path, body=None):
    return Exchange(method, scene.cluster.workers[0] + path, body, bearer(scene.cluster.token))


@contextmanager
def growing_by_less_than(mib, scene):
    before = health(worker := scene.cluster.workers[0])
    process = Path(f"/proc/{before['pid']}")

    def peak_mib():
        return int(re.search(r"VmHWM:\s+(\d+)", (process / "status").read_text())[1]) // 1024

    (process / "clear_refs").write_text("5")
    start = peak_mib()
    yield
    assert (grown := peak_mib() - start) < mib, f"It grew by {grown} MiB."
    assert health(worker) == before
