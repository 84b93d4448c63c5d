"""Disks that fill, by quota and for real, and `rollbook verify`. These replace the cluster."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

from tests.independent.churn import EMPTY_MIB
from tests.independent.cluster import Stuck, until
from tests.independent.model import noise
from tests.independent.probe import probe
from tests.independent.probe_retention import commit, restart
from tests.independent.trainer import FULL
from tests.independent.wire import Exchange

SIZE_MIB = 320
UNSHARE = ["unshare", "--map-root-user", "--mount"]


def fill(b):
    """Calls of 1 MB until one is refused, or 20 find h0 full: (the replies, its levels, the last answer)."""
    got, levels = {}, []
    for _ in range(3 * SIZE_MIB):
        answer = b.send(r := b.fresh(), [f"{r} padded {noise(r, 1 << 20)}"]).done()
        levels.append(b.cluster.health(b.cluster.urls[0]).json.get("disk"))
        if not answer.reply:
            break
        got[r] = answer.reply
        if levels.count("full") == 20:
            break
        time.sleep(0.04 if levels[-1] else 0)  # Free space is measured twice a second.
    return got, list(dict.fromkeys(levels)), answer


def replies(b, path):
    return {r["rollout"]: (r["id"], r["reply"]["content"]) for r in b.rows(path + FULL) if r["reply"]}


def fill_and_empty(b, *, alone):
    """With `alone` only h0 fills, and the other two copies carry on."""
    cluster = b.cluster
    waiting = b.generating("open", "open-" + (tag := b.fresh()))
    got, levels, last = fill(b)
    if alone:
        b.equal((last.status, levels[-1]), (200, "full"), "calls while one disk is full")
    else:
        b.equal((last.status, last.code, "retry-after" in last.headers), (503, "disk_full", True), "full")
        b.equal(any(host["name"].encode() in last.body for host in cluster.hosts), True, "the host's name")
    b.equal(levels[:2], [None, "low"], "a warning first")
    until(lambda: b.get("status").json["crowded"].get("h0") in ("low", "full"), "h0 in `crowded`", 10)
    b.equal(cluster.tool("status", "--dir", cluster.dir).returncode, 5, "rollbook status")
    b.equal({cluster.health(url).status for url in cluster.urls[alone:]}, {200}, "healthz")
    if alone:
        full = cluster.health(cluster.urls[0])
        aside = "its disk is full, so it stands aside" in full.json.get("problem", "")
        b.equal(
            (full.status, full.json.get("disk")), (503 if aside else 200, "full"), "the full host's healthz"
        )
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
    spared = fill_and_empty(b, alone=False)
    restart(b)
    b.equal(replies(b, "calls") == spared, True, "after a restart")


@probe("disks: a small file system fills, and another program takes the rest")
def small_disk(b):
    """It needs user namespaces, and is left untried without them."""
    cluster = b.cluster
    if subprocess.run([*UNSHARE, "true"], check=False).returncode:
        return
    mount = f'mount -t tmpfs -o size={SIZE_MIB}m none "$0" && exec "$@"'
    cluster.replace((3, 1))
    cluster.wrapper = [*UNSHARE, "sh", "-c", mount, cluster.dir / "h0" / "ledger"]
    restart(b)
    cluster.wrapper = []
    spared = fill_and_empty(b, alone=True)
    filler = Path(f"/proc/{cluster.up.pid}/root{cluster.dir}/h0/ledger/filler")
    with contextlib.suppress(OSError), filler.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    for _ in range(30):
        answer = b.send(r := b.fresh(), [f"{r} padded {noise(r, 1 << 20)}"]).done()
        b.equal((answer.status, answer.code), (200, None), "one host with no room at all")
        spared |= {r: answer.reply} if answer.reply else {}
    b.equal(replies(b, f"checkpoints/{b.checkpoint()}/calls") == spared, True, "a checkpoint with no room")
    filler.unlink()
    until(lambda: not b.get("status").json["crowded"], "room again", 60)
    cluster.await_health()
    spared["later"] = b.say("later", ["later"])
    cluster.kill(cluster.hosts[1])
    b.equal(replies(b, "calls") == spared, True, "with the disk that had been full as one of two")
    cluster.replace((3, 1))


def flip(file, share=0.5):
    with file.open("r+b") as opened:
        at = int(file.stat().st_size * share)
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, at)[0] ^ 4]), at)


@probe("verify: finds and mends each kind of damage, and admits what it cannot")
def verify(b):
    cluster, got = b.cluster, {}
    cluster.replace((3, 1))
    ledgers = [Path(host["dir"], "ledger") for host in cluster.hosts]
    while len(list(ledgers[0].glob("shard-0000.*log"))) < 3:
        r = b.fresh()
        got[r] = b.say(r, [f"{r} padded {noise(r, 2 << 20)}"])
    commit(b, "verified")

    def run():
        result = cluster.tool("verify", "--dir", cluster.dir, "--mib-s", 1000, "--json")
        return result.returncode, json.loads(result.stdout or "{}").get("findings", result.stderr)

    def intact(what):
        b.equal(replies(b, "checkpoints/verified/calls") == got, True, f"the rows {what}")

    b.equal(run(), (0, []), "a sound cluster")
    sound = (ledgers[0] / "shard-0000.log").read_bytes()
    harms = {"flipped": flip, "cut": lambda file: os.truncate(file, len(sound) // 2), "missing": Path.unlink}
    for ledger, (how, harm) in zip(ledgers, harms.items(), strict=True):
        harm(file := ledger / "shard-0000.log")
        status, findings = run()
        b.equal(status, 0, f"a {how} segment: {findings}")
        b.equal(file.exists() and file.read_bytes() == sound, True, f"a {how} segment, mended: {findings}")
        cluster.await_health()
    latest = max(ledgers[1].glob("shard-0000.*.log"), key=lambda file: int(file.name.split(".")[1]))
    flip(latest, 0.3)
    b.equal((run()[0], run()), (0, (0, [])), "the latest segment")
    cluster.await_health()
    intact("after repairs")
    cluster.kill(cluster.hosts[2])
    b.equal(run()[0], 5, "a dead host")
    intact("with a host dead")
    cluster.revive(cluster.hosts[2])
    cluster.await_health()
    for ledger, share in zip(ledgers, (0.2, 0.5, 0.8), strict=True):
        flip(ledger / "shard-0000.log", share)
    b.equal(run()[0], 0, "all three copies, in different rows")
    b.equal(
        [(x / "shard-0000.log").read_bytes() == sound for x in ledgers], [True] * 3, "mended from each other"
    )
    for ledger in ledgers:
        flip(ledger / "shard-0000.log", 2**19 / len(sound))  # In the first row. The middle may be in none.
    status, findings = run()
    named = {r for finding in findings for r in finding["rollouts"]}
    b.equal((status, bool(named), named <= got.keys()), (1, True, True), f"all three, in one row: {findings}")
    for r, (call, _) in got.items():
        answer = Exchange(cluster.urls[0], "GET", f"/v1/calls/{call}?include=messages", cluster.token).done()
        whole = answer.status == 200 and noise(r, 2 << 20).encode() in answer.body
        b.equal(
            whole or (answer.status != 200 and r in named), True, f"{r}: {answer.status} {answer.body[:200]}"
        )
    cluster.replace((3, 1))


@probe("disks: what a restore discarded is given back once the checkpoints from before it are deleted")
def discarded(b):
    b.cluster.replace(b.cluster.size)
    early = b.checkpoint()
    for _ in range(300):
        b.say(r := b.fresh(), [f"{r} padded {noise(r, 1 << 20)}"])
    b.step(early, "restore")
    b.checkpoint()
    b.post("checkpoints/delete", keep_last=1)

    def most():
        return max(map(b.cluster.ledger_bytes, b.cluster.hosts)) >> 20

    with contextlib.suppress(Stuck):
        until(lambda: most() <= 6 * EMPTY_MIB, "the disk coming back", 30)
    b.equal(most() <= 6 * EMPTY_MIB, True, f"{most()} MiB for a host's six copies")
