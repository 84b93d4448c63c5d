import fcntl
import json
import os
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

from rollbook import Rollbook
from tests.support.cluster import ROLLBOOK
from tests.support.scene import Checkpoint


def create(location):
    """A bucket's prefix needs no creating."""
    if not str(location).startswith("s3://"):
        Path(location).mkdir()
    return location


def client(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def checkpoint(book, name, **options):
    with book.checkpoint(name, **options) as attempt:
        pass
    return attempt.committed


def save(checkpoint, location):
    return checkpoint.cluster.post(f"{checkpoint.path}/save", to=str(location))


def load(scene, checkpoint, location):
    return scene.cluster.post(f"{checkpoint.path}/load", **{"from": str(location)})


def loaded(scene, checkpoint, location):
    assert load(scene, checkpoint, location).ok()["state"] == "committed"
    return Checkpoint(scene, checkpoint.name)


def moved(agent, scene):
    """The agent's snapshot, pointed at another cluster."""
    clone = agent.snapshot()
    clone.scene, clone.cluster = scene, scene.cluster
    scene.rollouts.add(agent.rollout)
    return clone


def listing(cluster, path):
    """Rollouts are listed shard by shard, so only the order within each is kept."""
    answer = cluster.get(path)
    assert answer.status == 200, answer
    *rows, end = map(json.loads, answer.body.splitlines())
    assert end["count"] == len(rows)
    return sorted(rows, key=lambda row: row["rollout"])


def files(location, pattern="*/*"):
    """Without the journal, the marks and the reserve, which belong to no checkpoint."""
    found = (file for file in Path(location).glob(pattern) if file.suffix not in (".stands", ".line"))
    return {file for file in found if file.parent.name not in ("journal", "reserve")}


def rot(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


@contextmanager
def unopenable(file):
    lease = os.open(file, os.O_RDONLY)
    fcntl.fcntl(lease, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
    fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # Whoever opens the file waits.
    try:
        yield
    finally:
        os.close(lease)


def rollbook(*arguments, code=0):
    done = subprocess.run([ROLLBOOK, *map(str, arguments)], capture_output=True, text=True, check=False)
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout + done.stderr


async def job_with(world, *names, location=None):
    await (job := await world.job(location)).resume(prefix="step-")
    for name in names:
        assert await job.take(name)
    return job
