"""A cluster's directory and an archive that an older release wrote must open whole.

    python -m tests.independent.older OLD_ROLLBOOK [--control etcd] [--keep COMMIT]

writes them with that program and opens them with this one. `--keep` stores them for `test_from_outside.py`.

09acfcb is from before segments. 85cd057 has snapshots and an index of format 1: so that this little
history would make some, it ran with segments of 2 KiB and shelved idle rollouts after 0.6 s.
"""

import argparse
import json
import re
import sys
import tarfile
import tempfile
from pathlib import Path
from string import Template

from tests.independent.cluster import Cluster, until
from tests.independent.model import Model
from tests.independent.probe import RETRY, Bench
from tests.independent.probe_archives import stage
from tests.independent.trainer import FULL
from tests.support.ports import port_block

PROGRAM = Path(sys.executable).with_name("rollbook")
NAMES = ("first", "move", "last")


def read(b, names, ledger=True):
    paths = [f"checkpoints/{n}/{path}" for n in names for path in ("calls" + FULL, "rollouts", "samples")]
    paths += ["calls" + FULL, "samples", "endings"] * ledger
    found = {path: b.rows(path) for path in paths}
    for ending in found.get("endings", []):
        del ending["cursor"], ending["timeline"]
    return found | {f"checkpoints/{n}": [b.get(f"checkpoints/{n}").json] for n in names}


def write(b):
    """Two timelines, three checkpoints, every kind of rollout, and a crash with a call after the last."""
    archive, chains = str(b.cluster.folder / "archive"), {}
    for number in range(12):
        turns = chains[f"chain-{number}"] = []
        for turn in range(4):
            turns += [f"c{number}t{turn}"]
            turns += [b.say(f"chain-{number}", turns)[1]]
    for verb in ("prepare", "commit"):
        b.step("first", verb)
    got = stage(b)
    b.step("move", "restore")
    restored = read(b, [])
    cursor = b.rows("endings")[-1]["cursor"]
    b.post("rollouts/chain-0/finish", metadata={"reward": 1})
    for verb in ("prepare", "commit"):
        b.step("last", verb)
    for name in NAMES:
        b.equal(b.post(f"checkpoints/{name}/save", to=archive).status, 200, "save")
    b.say("unsaved", ["unsaved"])
    return {"got": got, "chains": chains, "cursor": cursor, "restored": restored, "seen": read(b, NAMES)}


def same(b, found, wanted, what):
    """Rows may have gained fields."""
    for path, rows in found.items():
        keys = {key for row in wanted[path] for key in row}
        have, want = (
            sorted(json.dumps({k: v for k, v in row.items() if k in keys}, sort_keys=True) for row in side)
            for side in (rows, wanted[path])
        )
        b.equal(len(have), len(want), f"{what}: the length of {path}")
        b.equal(sorted(set(have) ^ set(want))[:2], [], f"{what}: {path}")


def go_on(b, facts):
    got, turns = facts["got"], facts["chains"]["chain-1"]
    b.equal(list(b.say("m-held", ["m-held hold "])), got["m-held"], "the owed reply")
    b.equal(list(b.say("m-key", ["m-key"], {"Idempotency-Key": "k"})), got["keyed"], "a keyed retry")
    b.equal(list(b.say("m-late", ["m-late"], RETRY)), got["m-late"], "a marked retry")
    b.equal([b.send(r, ["more"]).done().status for r in ("m-done", "m-cancelled")], [410, 410], "ended")
    last = b.rows("rollouts/chain-1/calls")[-1]["id"]
    b.equal(b.row("chain-1", b.say("chain-1", [*turns, "on"])[0])["parent"]["id"], last, "a continuation")
    call, _ = b.say("m-resp", ["on"], dialect="responses", previous_response_id=got["response"][0])
    b.equal(b.row("m-resp", call)["parent"]["id"], got["response"][0], "previous_response_id")
    told = b.cluster.tool(
        "explain", last, "--rollout", "chain-1", "--checkpoint", "move", "--dir", b.cluster.dir
    )
    b.equal(told.returncode, 0, f"explain: {told.stdout}{told.stderr}")
    b.equal(b.cluster.ask("DELETE", "/v1/rollouts/m-done").status, 200, "a deletion")
    b.equal(
        b.post(f"checkpoints/{b.checkpoint()}/save", to=str(b.cluster.folder / "archive")).status,
        200,
        "a save",
    )
    verified = b.cluster.tool("verify", "--dir", b.cluster.dir)
    b.equal(verified.returncode, 0, f"verify: {verified.stdout}{verified.stderr}")


def reopen(b, facts):
    cluster, archive = b.cluster, str(b.cluster.folder / "archive")
    same(b, read(b, NAMES), facts["seen"], "reopened")
    b.equal([e["rollout"] for e in b.rows(f"endings?cursor={facts['cursor']}")], ["chain-0"], "an old cursor")
    b.equal(
        {each["rollout"] for each in b.rows(f"checkpoints/{b.checkpoint()}/rollouts")},
        {each["rollout"] for each in facts["seen"]["checkpoints/last/rollouts"]} | {"unsaved"},
        "the rollouts of the first new checkpoint",
    )
    cluster.await_health()
    cluster.kill(cluster.hosts[0])
    cluster.revive(cluster.hosts[0], "empty")
    until(lambda: cluster.health(cluster.urls[0]).status == 200, "a refilled host")
    cluster.await_health()
    cluster.kill(cluster.hosts[1])
    same(b, read(b, NAMES), facts["seen"], "with a refilled host")
    cluster.revive(cluster.hosts[1])
    cluster.await_health()
    b.step("move", "restore")
    same(b, read(b, []), facts["restored"], "restored")
    go_on(b, facts)
    cluster.stop()
    cluster.start()
    same(b, read(b, NAMES, ledger=False), facts["seen"], "reopened twice")

    b.equal(cluster.tool("archive", "verify", archive).returncode, 0, "archive verify")
    cluster.replace((1, 1))
    b.equal([b.post(f"checkpoints/{n}/load", **{"from": archive}).status for n in NAMES], [200] * 3, "loads")
    same(b, read(b, NAMES, ledger=False), facts["seen"], "loaded")
    b.step("move", "restore")
    same(b, read(b, []), facts["restored"], "loaded and restored")
    go_on(b, facts)


def drive(program, folder, port, control, script):
    with Model(port + 999) as model:
        cluster = Cluster(program, folder, port, control, model.url, workers=1)
        bench = Bench(cluster, model)
        try:
            cluster.start()
            script(bench)
        finally:
            cluster.stop()
            model.shutdown()
    return bench


def kept(commit):
    return Path(__file__).with_name(f"written-by-{commit}.tar.gz")


def keep(commit, folder, port):
    """With no log, and with blanks for the path and the ports."""
    settings = (folder / "cluster/rollbook.toml").read_text().replace(str(folder), "$folder")
    for offset in (0, 5, 10, 999):
        settings = re.sub(rf"\b{port + offset}\b", f"$port{offset}", settings)
    (folder / "settings").write_text(re.sub(r'token = ".*"', 'token = "only-for-this-test"', settings))
    with tarfile.open(kept(commit), "w:gz") as tar:
        for pattern in ("facts.json", "settings", "archive", "cluster/control.db*", "cluster/h*/ledger"):
            for path in folder.glob(pattern):
                tar.add(path, path.relative_to(folder))


def unpack(commit, folder, port):
    with tarfile.open(kept(commit)) as tar:
        tar.extractall(folder, filter="data")
    ports = {f"port{offset}": port + offset for offset in (0, 5, 10, 999)}
    settings = Template((folder / "settings").read_text()).substitute(ports, folder=folder)
    (folder / "cluster/rollbook.toml").write_text(settings)


def open_again(folder, port, control="sqlite"):
    facts = json.loads((folder / "facts.json").read_text())
    return drive(PROGRAM, folder, port, control, lambda b: reopen(b, facts))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("--control", choices=["sqlite", "etcd"], default="sqlite")
    parser.add_argument("--keep", metavar="COMMIT")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, port_block() as port:
        folder = Path(name)
        facts = folder / "facts.json"
        old = drive(
            options.old, folder, port, options.control, lambda b: facts.write_text(json.dumps(write(b)))
        )
        if options.keep:
            keep(options.keep, folder, port)
        new = open_again(folder, port, options.control)
    print(*old.failures, *new.failures, f"{len(new.failures)} of {new.cases} broken", sep="\n")
    return bool(old.failures or new.failures)


if __name__ == "__main__":
    sys.exit(main())
