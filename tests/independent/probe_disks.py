"""Disks that fill, by quota and for real, and disks that rot. These replace the cluster."""

import contextlib
import subprocess
import time
from pathlib import Path

from tests.independent.cluster import until
from tests.independent.model import noise
from tests.independent.probe import probe
from tests.independent.probe_retention import commit, restart
from tests.independent.trainer import FULL

SIZE_MIB = 320
UNSHARE = ["unshare", "--map-root-user", "--mount"]


def fill(b):
    """Calls of 1 MB until one is refused: (the replies, the levels seen on the way, that refusal)."""
    got, levels = {}, []
    for _ in range(3 * SIZE_MIB):
        answer = b.send(r := b.fresh(), [f"{r} padded {noise(r, 1 << 20)}"]).done()
        levels.append(b.cluster.health(b.cluster.urls[0]).json.get("disk"))
        if not answer.reply:
            break
        got[r] = answer.reply
        time.sleep(0.04 if levels[-1] else 0)  # Free space is measured twice a second.
    return got, list(dict.fromkeys(levels)), answer


def replies(b, path):
    return {r["rollout"]: (r["id"], r["reply"]["content"]) for r in b.rows(path + FULL) if r["reply"]}


def fill_and_empty(b):
    cluster = b.cluster
    waiting = b.generating("open", "open-" + (tag := b.fresh()))
    got, levels, refusal = fill(b)
    b.equal(
        (refusal.status, refusal.code, "retry-after" in refusal.headers), (503, "disk_full", True), "full"
    )
    b.equal(any(host["name"].encode() in refusal.body for host in cluster.hosts), True, "the host's name")
    b.equal(levels[:2], [None, "low"], "a warning first")
    until(lambda: b.get("status").json["crowded"].get("h0") in ("low", "full"), "h0 in `crowded`", 10)
    b.equal(cluster.tool("status", "--dir", cluster.dir).returncode, 5, "rollbook status")
    b.equal({cluster.health(url).status for url in cluster.urls}, {200}, "healthz")
    b.release("open-" + tag)
    got["open"] = waiting.done().reply
    b.settled("open", got["open"][0])
    b.equal(replies(b, f"checkpoints/{commit(b, 'full')}/calls") == got, True, "a checkpoint on a full disk")
    spared = dict(list(got.items())[::3])  # No segment is wholly dead, so compaction needs room.
    for r in got.keys() - spared.keys():
        b.post(f"rollouts/{r}/finish")

    def command(*words):
        result = cluster.tool(*words, "--dir", cluster.dir)
        b.equal(result.returncode, 0, f"{words}: {result.stderr}")

    command("rollout", "delete", "--ended")
    commit(b, "tidy")
    command("checkpoint", "delete", "--keep-last", 1)
    until(lambda: not b.get("status").json["crowded"], "room again", 60)
    spared["again"] = b.say("again", ["again"])
    b.equal(replies(b, "calls") == spared, True, "what was spared")
    for r, (call, _) in spared.items():
        (message,) = b.get(f"calls/{call}?include=messages").json["request"]["messages"]
        b.equal(
            r[0] != "n" or message["content"].endswith(noise(r, 1 << 20)), True, "a request that was moved"
        )
    return spared


@probe("disks: a quota fills, and deleting gives it back")
def quota(b):
    b.cluster.command += ["--disk-quota", SIZE_MIB]
    b.cluster.replace((3, 1))
    b.cluster.command += ["--disk-quota", 0]
    spared = fill_and_empty(b)
    restart(b)
    b.equal(replies(b, "calls") == spared, True, "after a restart")


@probe("disks: a small file system fills, and another program takes the rest")
def small_disk(b):
    """It needs user namespaces, and is left untried without them."""
    cluster = b.cluster
    if subprocess.run([*UNSHARE, "true"], check=False).returncode:
        return
    mount = f'mkdir -p "$0" && mount -t tmpfs -o size={SIZE_MIB}m none "$0" && exec "$@"'
    cluster.wrapper = [*UNSHARE, "sh", "-c", mount, cluster.dir / "h0" / "ledger"]
    cluster.replace((3, 1))
    cluster.wrapper = []
    spared = fill_and_empty(b)
    filler = Path(f"/proc/{cluster.up.pid}/root{cluster.dir}/h0/ledger/filler")
    with contextlib.suppress(OSError), filler.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    for _ in range(30):
        answer = b.send(r := b.fresh(), [f"{r} padded {noise(r, 1 << 20)}"]).done()
        b.equal(
            bool(answer.reply) or (answer.status, answer.code) == (503, "disk_full"), True, "no room at all"
        )
        spared |= {r: answer.reply} if answer.reply else {}
    b.equal(replies(b, f"checkpoints/{b.checkpoint()}/calls") == spared, True, "a checkpoint with no room")
    filler.unlink()
    until(lambda: not b.get("status").json["crowded"], "room again", 60)
    cluster.await_health()
    spared["later"] = b.say("later", ["later"])
    cluster.kill(cluster.hosts[1])
    b.equal(replies(b, "calls") == spared, True, "with the disk that had been full as one of two")
    cluster.replace((3, 1))
