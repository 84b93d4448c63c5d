import json
import subprocess
from pathlib import Path

from tests.support.cluster import ROLLBOOK
from tests.support.scene import Checkpoint


def save(checkpoint, location):
    return checkpoint.cluster.post(f"{checkpoint.path}/save", to=str(location))


def load(scene, checkpoint, location):
    return scene.cluster.post(f"{checkpoint.path}/load", **{"from": str(location)})


def loaded(scene, checkpoint, location):
    assert load(scene, checkpoint, location).ok()["state"] == "committed"
    return Checkpoint(scene, checkpoint.name)


def moved(agent, scene):
    """The agent's snapshot, pointed at another cluster."""
    twin = agent.snapshot()
    twin.scene, twin.cluster = scene, scene.cluster
    scene.rollouts.add(agent.rollout)
    return twin


def listing(cluster, path):
    """Rollouts are listed shard by shard, so only the order within each is kept."""
    answer = cluster.get(path)
    assert answer.status == 200, answer
    *rows, end = map(json.loads, answer.body.splitlines())
    assert end["count"] == len(rows)
    return sorted(rows, key=lambda row: row["rollout"])


def files(location, pattern="*/*"):
    return set(Path(location).glob(pattern))


def rot(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


def rollbook(*arguments, code=0):
    done = subprocess.run([ROLLBOOK, *map(str, arguments)], capture_output=True, text=True, check=False)
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout + done.stderr
