"""A cluster's directory and an archive that an older release wrote must open whole.

    python -m tests.independent.older OLD_ROLLBOOK [--control etcd] [--more] [--keep COMMIT]

writes them with that program and opens them with this one. `--keep` stores them for `test_from_outside.py`.

09acfcb is from before segments. 85cd057 has snapshots and an index of format 1: so that this little
history would make some, it ran with segments of 2 KiB and offloaded idle rollouts after 0.6 s.
`--more`, only for 0f3e9b8, does the same by `hurried/`, and adds all that `write_more` does.
"""

import argparse
import json
import re
import sys
import tarfile
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from string import Template

from tests.independent.cluster import Cluster, Stuck, until
from tests.independent.model import Model
from tests.independent.probe import RETRY, Bench
from tests.independent.probe_archives import stage
from tests.independent.trainer import FULL
from tests.independent.wire import Exchange
from tests.support.ports import port_block

PROGRAM = Path(sys.executable).with_name("rollbook")
NAMES = ("first", "move", "last")
BULKY = {f"rollout-{number}": f"snapshot-{number:040}" for number in range(12_000)}


def read(b, names, ledger=True):
    paths = [f"checkpoints/{n}/{path}" for n in names for path in ("calls" + FULL, "rollouts", "samples")]
    paths += ["calls" + FULL, "samples", "endings"] * ledger
    found = {path: b.rows(path) for path in paths}
    for ending in found.get("endings", []):
        del ending["cursor"], ending["timeline"]
    return found | {f"checkpoints/{n}": [b.get(f"checkpoints/{n}").json] for n in names}


def write_more(b):
    """Deleted rollouts, a call in doubt, bulky metadata, and a checkpoint whose samples it could not read."""
    more = {"unreadable": unreadable(b)}
    more["deleted"] = b.say("x-deleted", ["x-deleted"])
    b.post("rollouts/x-deleted/finish")
    b.equal(b.cluster.ask("DELETE", "/v1/rollouts/x-deleted").status, 200, "a deletion")
    b.step("bulky", "prepare")
    b.equal(b.step("bulky", "commit", metadata=BULKY), (200, "committed"), "bulky metadata")
    for name in ("bulky", more["unreadable"]):
        b.equal(b.post(f"checkpoints/{name}/save", to=str(b.cluster.folder / "archive")).status, 200, "save")
    time.sleep(3)  # So that rollouts are offloaded.
    more["doubt"] = b.in_doubt("x-doubt")
    more["doubt"] += (b.model.seen(more["doubt"][0][0].split()[0])[0]["text"],)
    return more


def unreadable(b):
    """Takes checkpoints of agents that sample twice, until one's samples fail. It forgets the rest."""

    def agent(number):
        while not found:
            rollout, turns = f"x{number}-{time.time_ns()}", []
            names.append(rollout)
            for _ in range(3):
                turns = [*turns, "twice"]
                first, _ = (b.send(rollout, turns).done().reply for _ in range(2))
                turns.append(first[1])

    for attempt in range(100):
        found, names, name = [], [], f"twice-{attempt}"
        with ThreadPoolExecutor(30) as pool:
            agents = pool.map(agent, range(30))
            time.sleep(0.08)
            b.step(name, "prepare", drain_s=2)
            found.append(b.step(name, "commit"))
            list(agents)
        for rollout in names:
            b.post(f"rollouts/{rollout}/cancel")
        b.post("rollouts/delete", rollouts=names)
        samples = Exchange(
            b.cluster.urls[0], "GET", f"/v1/checkpoints/{name}/samples", b.cluster.token
        ).done()
        if b'"end"' not in samples.body[-400:] or not samples.whole:
            return name
        b.cluster.ask("DELETE", f"/v1/checkpoints/{name}")
    raise Stuck("every checkpoint's samples were readable")


def check_more(b, more, loaded):
    b.equal(b.get("checkpoints/bulky").json["metadata"] == BULKY, True, "bulky metadata")
    rows, samples = (
        [line for line in b.rows(f"checkpoints/{more['unreadable']}/{path}") if line["rollout"][0] == "x"]
        for path in ("calls", "samples")
    )
    rows = {row["id"]: row for row in rows}
    trained = [span["call"] for sample in samples for span in sample["spans"] if span["trained"]]
    left_out = {each["call"] for sample in samples for each in sample["left_out"]}
    parents = {row["parent"]["id"] for row in rows.values()} - {None}
    b.equal(sorted([*trained, *left_out & rows.keys()]), sorted(rows), "once unreadable: each call once")
    b.equal(parents - set(trained), set(), "once unreadable: parents that are not trained on")
    if not loaded:
        b.equal(b.send("x-deleted", ["x-deleted"]).done().status, 410, "a deleted rollout")


def settle_more(b, more):
    turns, call, text = more["doubt"]
    b.step(name := b.checkpoint(), "restore")
    b.equal([line["id"] for line in b.rows(f"checkpoints/{name}/unconfirmed")], [call], "the old doubt")
    b.equal(b.row("x-doubt", b.say("x-doubt", [*turns, text, "on"])[0])["parent"]["id"], call, "its quote")


def write(b, more):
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
    facts = {"got": got, "chains": chains, "cursor": cursor, "restored": restored}
    facts |= {"more": write_more(b)} if more else {}
    return facts | {"seen": read(b, NAMES)}


def narrow(have, shape):
    """Without the fields that it has gained, at any depth. What a user stored is compared whole."""
    if isinstance(have, dict) and isinstance(shape, dict):
        return {k: v if k == "metadata" else narrow(v, shape[k]) for k, v in have.items() if k in shape}
    if isinstance(have, list) and isinstance(shape, list) and len(have) == len(shape):
        return list(map(narrow, have, shape))
    return have


def unproven(sample):
    return sample["state"] == "cancelled" and len(sample["calls"]) == 1


def same(b, found, wanted, what, dropped=unproven):
    """One thing has changed on purpose: a cancelled rollout's unproven reply is left out."""

    def identity(row):
        return str(row.get("id") or row.get("calls") or row.get("rollout"))

    for path, rows in found.items():
        want = sorted(
            (row for row in wanted[path] if not (path.endswith("samples") and dropped(row))), key=identity
        )
        b.equal(Counter(map(identity, rows)) - Counter(map(identity, want)), {}, f"{what}: new in {path}")
        b.equal(len(rows), len(want), f"{what}: the length of {path}")
        pairs = zip(sorted(rows, key=identity), want, strict=False)
        changed = [
            {k: (row.get(k), v) for k, v in old.items() if narrow(row, old).get(k) != v} for row, old in pairs
        ]
        b.equal(list(filter(None, changed))[:2], [], f"{what}: {path}")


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
    more = facts.get("more")
    b.equal([e["rollout"] for e in b.rows(f"endings?cursor={facts['cursor']}")], ["chain-0"], "an old cursor")
    b.equal(
        {each["rollout"] for each in b.rows(f"checkpoints/{b.checkpoint()}/rollouts")},
        {each["rollout"] for each in facts["seen"]["checkpoints/last/rollouts"]}
        | {"unsaved", "m-held", *["x-doubt"] * bool(more)},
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
    if more:
        check_more(b, more, loaded=False)
        settle_more(b, more)
        check_more(b, more, loaded=False)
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
    if more:
        for name in ("bulky", more["unreadable"]):
            b.equal(b.post(f"checkpoints/{name}/load", **{"from": archive}).status, 200, "a load")
        check_more(b, more, loaded=True)
    b.step("move", "restore")
    same(b, read(b, []), facts["restored"], "loaded and restored")
    go_on(b, facts)


def drive(program, folder, port, control, script, hurried=False, model=Model):
    with model(port + 999) as model:
        cluster = Cluster(program, folder, port, control, model.url, workers=1)
        cluster.hurried = hurried
        cluster.with_few_shards()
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
    parser.add_argument("--more", action="store_true", help="for 0f3e9b8")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, port_block() as port:
        folder = Path(name)
        facts = folder / "facts.json"
        old = drive(
            options.old,
            folder,
            port,
            options.control,
            lambda b: facts.write_text(json.dumps(write(b, options.more))),
            options.more,
        )
        if options.keep:
            keep(options.keep, folder, port)
        new = open_again(folder, port, options.control)
    print(*old.failures, *new.failures, f"{len(new.failures)} of {new.cases} broken", sep="\n")
    return bool(old.failures or new.failures)


if __name__ == "__main__":
    sys.exit(main())
