"""Saving and loading, with each documented error. These replace the cluster, so they run last."""

import json
import shutil

from tests.independent.cluster import until
from tests.independent.model import noise
from tests.independent.probe import RETRY, probe
from tests.independent.wire import Exchange


def transfer(b, name, verb, place):
    answer = b.post(f"checkpoints/{name}/{verb}", **{"to" if verb == "save" else "from": str(place)})
    return answer.status, answer.code


def seen(b):
    """All that a trainer reads after a restore, in a fixed order."""
    lists = {path: b.rows(path) for path in ("calls?include=reply,tokens", "samples")}
    lists["endings"] = [(e["rollout"], e["state"], e["metadata"]) for e in b.rows("endings")]
    lists["weights"] = [b.get("weights").json]
    return {path: {json.dumps(row, sort_keys=True) for row in rows} for path, rows in lists.items()}


def stage(b):
    """The checkpoint `move`, with one rollout in each state. Gives their replies."""
    got = {r: b.say(r, [r]) for r in ("m-live", "m-done", "m-cancelled", "m-late")}
    got["response"] = b.say("m-resp", ["m-resp"], dialect="responses")
    got["keyed"] = b.say("m-key", ["m-key"], {"Idempotency-Key": "k"})
    lookalikes = [b.say("m-lookalikes", ["m-lookalikes lookalike"]) for _ in range(2)]
    got["lookalike"] = lookalikes[0]
    b.post("rollouts/m-lookalikes/ack", call=lookalikes[0][0])
    b.post("rollouts/m-done/finish", last_call=got["m-done"][0], metadata={"reward": 2**70})
    b.post("rollouts/m-cancelled/cancel")
    b.post("rollouts/m-unborn/cancel")
    b.post("weights", version="moved")
    held = b.generating("m-held", "m-held")
    b.step("move", "prepare")
    b.release("m-held", held=1)
    b.post("rollouts/m-late/cancel")
    b.equal(transfer(b, "move", "save", b.cluster.folder / "early"), (409, "not_committed"), "too early")
    b.step("move", "commit", metadata={"snapshots": ["é"]})
    got["m-held"] = held.done().reply
    got["after"] = b.say("m-live", ["m-live", got["m-live"][1], "after"])
    return got


def damage(b, archive):
    for kind in ("manifest", "index", "pack"):
        for how in ("flipped", "cut", "missing"):
            copy = shutil.copytree(archive, archive.with_name(f"{kind}-{how}"))
            file = next(copy.rglob(f"*.{kind}"))
            data = bytearray(file.read_bytes())
            data[len(data) // 2] ^= 1
            file.unlink()
            if how != "missing":
                file.write_bytes(data if how == "flipped" else data[: len(data) // 2])
            lost = (kind, how) == ("manifest", "missing")
            want = (404, "unknown_checkpoint") if lost else (422, "archive_damaged")
            b.equal(transfer(b, "move", "load", copy), want, f"a load with a {how} {kind}")
            b.equal(b.step("move", "restore")[0], 404, f"a restore after a {how} {kind}")
            b.equal(b.cluster.tool("archive", "verify", copy, "move").returncode, 1, f"verify, {how} {kind}")
            shutil.rmtree(copy)


@probe("archives: save, lose the cluster, load and restore", chat_only=False)
def move(b):
    cluster, archive, got = b.cluster, b.cluster.folder / "an archive é", stage(b)
    b.equal(transfer(b, "move", "save", "relative"), (400, "invalid_archive"), "a relative path")
    b.equal(
        transfer(b, "move", "save", cluster.folder / "output.log"), (424, "archive_unavailable"), "a file"
    )
    b.equal(transfer(b, "nobody", "save", archive), (404, "unknown_checkpoint"), "an unknown name")

    def everywhere(verb, body):
        path = cluster.for_now(f"/v1/checkpoints/move/{verb}")
        racing = [Exchange(url, "POST", path, cluster.token, body) for url in cluster.urls]
        b.equal({x.done().status for x in racing} - {503}, {200}, f"{verb} on every worker at once")

    everywhere("save", {"to": str(archive)})
    b.equal(b.post("checkpoints/move/save", to=str(archive)).json.get("state"), "committed", "save again")
    b.equal(transfer(b, "move", "load", archive), (200, None), "a load into the cluster that has it")
    other = b.checkpoint()
    transfer(b, other, "save", rival := cluster.folder / "rival")
    timeline = b.post("checkpoints/move/restore").json["timeline"]
    before = seen(b)

    cluster.replace((cluster.size[0] + 1, 1))
    own, _ = b.say("m-live", ["the new cluster's own"])
    damage(b, archive)
    b.equal([b.step(other, verb)[0] for verb in ("prepare", "commit")], [200, 200], "a name used twice")
    for verb in ("save", "load"):
        b.equal(transfer(b, other, verb, rival), (409, "name_taken"), f"{verb} of another's name")
    everywhere("load", {"from": str(archive)})
    b.equal([row["id"] for row in b.rows("calls")], [own], "the ledger between load and restore")
    answers = [
        b.post("checkpoints/move/restore", from_timeline=1, request_id="at last").json for _ in range(2)
    ]
    b.equal((answers[0], answers[0]["timeline"] > timeline), (answers[1], True), "restore, repeated")
    for path, rows in seen(b).items():
        b.equal(rows ^ before[path], set(), f"{path}, against a restore in the first cluster")

    def link(rollout, turns, **more):
        return b.row(rollout, b.say(rollout, turns, **more)[0])["parent"]

    b.equal(b.fates("m-held"), ["owed"], "the held call")
    b.equal(
        (b.say("m-held", ["m-held hold "]), len(b.model.seen("m-held"))), (got["m-held"], 1), "its replay"
    )
    b.equal(b.say("m-key", ["m-key"], {"Idempotency-Key": "k"}), got["keyed"], "a keyed retry")
    b.equal(b.say("m-late", ["m-late"], RETRY), got["m-late"], "a rollout that was cancelled in the pause")
    for r in ("m-done", "m-cancelled", "m-unborn"):
        b.equal(b.send(r, ["more"]).done().status, 410, f"a call of {r}")
    turns = ["m-live", got["m-live"][1], "after"]
    b.equal(link("m-live", turns)["id"], got["m-live"][0], "a continuation")
    b.equal(link("m-live", [*turns, got["after"][1], "on"])["link"], "unresolved", "from an unsaved call")
    lookalike = link("m-lookalikes", ["m-lookalikes lookalike", got["lookalike"][1], "on"])
    b.equal(
        lookalike["id"] in (None, got["lookalike"][0]) or lookalike, True, "the child of the acked lookalike"
    )
    previous = got["response"][0]
    parent = link("m-resp", ["on"], dialect="responses", previous_response_id=previous)
    b.equal(parent["id"], previous, "previous_response_id")

    b.equal(transfer(b, name := b.checkpoint(), "save", archive), (200, None), "the new cluster's save")
    b.equal(cluster.tool("archive", "prune", archive, "--keep", 1).returncode, 0, "prune")
    listed = cluster.tool("archive", "list", archive, "--json").stdout.splitlines()
    b.equal([json.loads(line)["name"] for line in listed], [name], "what prune kept")
    target = cluster.folder / "archived.jsonl"
    b.equal(cluster.tool("export", target, "--archive", archive).returncode, 0, "export from the archive")
    lists = map(json.loads, target.read_bytes().splitlines()), b.rows(f"checkpoints/{name}/samples")
    written, served = (sorted((s["calls"], s["token_ids"], s["loss_mask"]) for s in x) for x in lists)
    b.equal(written == served, True, "the file is what the API serves")
    b.step(other, "restore")
    b.equal([row["id"] for row in b.rows("calls")], [own], "a restore of the new cluster's own checkpoint")


@probe("archives: the setting saves every checkpoint, through a failing archive and a crash")
def background(b):
    cluster, archive = b.cluster, b.cluster.folder / "background"
    archive.mkdir()
    cluster.command += ["--archive", archive]
    cluster.replace(cluster.size)
    shutil.rmtree(archive, ignore_errors=True)
    archive.touch()
    names = []
    for _ in range(4):
        b.say(r := b.fresh(), [r])
        names.append(b.checkpoint())
    b.equal(b.post(f"checkpoints/{names[-1]}/save").code, "archive_unavailable", "a save that cannot work")
    b.equal(b.step(names[0], "restore")[0], 424, "a restore that the archive cannot be told of")
    cluster.stop()
    archive.unlink()
    archive.mkdir()
    cluster.start()
    b.equal(b.step(names[0], "restore", request_id="again")[0], 200, "the restore, once it can")

    def saved():
        lines = cluster.tool("archive", "list", archive, "--json").stdout.splitlines()
        return [json.loads(line)["name"] for line in lines]

    until(lambda: len(saved()) == len(names), "every checkpoint saved", 60)
    listed = [*names[1:], names[0]]  # The one that the run has gone back to comes last.
    b.equal((saved(), cluster.tool("archive", "verify", archive).returncode), (listed, 0), "in order, sound")
    cluster.replace(cluster.size)
    b.equal([b.step(names[-1], verb)[0] for verb in ("load", "restore")], [200, 200], "a load with no `from`")
    b.equal(len(b.rows("calls")), len(names), "its calls")


@probe("archives: a snapshot id for each of 40,000 rollouts, through a restart and into a new cluster")
def bulky(b):
    cluster, archive, kept = b.cluster, b.cluster.folder / "bulky", {}
    cluster.command += ["--archive", ""]
    cluster.replace((3, 1))
    for name, size in [("ids", 40), ("tasks", 900), ("again", 40)]:
        kept[name] = {f"{name}-é-{n}": noise(f"{name}{n}", size) for n in range(40_000)}
        exchange = b.generating(name, f"bulky-{name}")
        b.step(name, "prepare")
        b.release(f"bulky-{name}", held=1)
        without = [f"{name}-{n:030}" for n in range(40_000)] * (name == "again")
        b.equal(b.step(name, "commit", metadata=kept[name], without=without), (200, "committed"), name)
        b.equal(bool(exchange.done().reply), True, "its held reply")
    b.step("over", "prepare")
    b.equal(b.step("over", "commit", metadata="z" * (41 << 20))[0] in (400, 413), True, "too much")
    b.equal(b.step("over", "commit", metadata="less"), (200, "committed"), "a commit after that")

    def whole(when):
        for name, metadata in kept.items():
            b.equal(b.get(f"checkpoints/{name}").json.get("metadata") == metadata, True, f"{name}, {when}")

    whole("at first")
    for host in cluster.hosts:
        cluster.kill(host)
        cluster.revive(host, "empty")
        cluster.await_health()
    whole("once every disk has been lost in turn")
    for name in kept:
        b.equal(transfer(b, name, "save", archive), (200, None), f"save of {name}")
    cluster.replace((3, 1))
    for name in kept:
        b.equal(transfer(b, name, "load", archive), (200, None), f"load of {name}")
    b.equal(b.step("again", "restore")[0], 200, "restore")
    b.equal({b.send(r, [r]).done().status for r in without[::400]}, {410}, "the rollouts with no snapshot")
    cluster.stop()
    cluster.start()
    whole("in a new cluster, restarted")
    b.equal(cluster.ask("DELETE", "/v1/checkpoints/ids").status, 200, "a deletion")
    kept["ids"] = ["another"]
    b.equal(
        [b.step("ids", "prepare")[0], b.step("ids", "commit", metadata=kept["ids"])[0]], [200] * 2, "again"
    )
    whole("with a name used again")
