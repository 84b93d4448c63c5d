"""Requests and agents from before a restore or a deletion, however late they come."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.independent.cluster import until
from tests.independent.model import noise
from tests.independent.probe import probe
from tests.independent.probe_edges import frozen
from tests.independent.probe_retention import restart
from tests.independent.wire import Exchange, request_body


def about(rollout, call):
    """(method, path, body) of each request about a rollout."""
    path = f"/v1/rollouts/{rollout}"
    orders = {"ack": {"call": call}, "abandon": {}, "finish": {"metadata": "stale"}, "cancel": {}}
    requests = [("POST", f"{path}/{verb}", body) for verb, body in orders.items()]
    return [
        *requests,
        *(("GET", f"{path}/{end}", {}) for end in ("calls", "samples", "tree")),
        ("DELETE", path, {}),
    ]


def untouched(b, rollout, what):
    (end,) = map(json.loads, b.get(f"rollouts/{rollout}/samples").body.splitlines())
    b.equal((end["state"], [each["reason"] for each in end["left_out"]]), ("live", ["unproven"]), what)


@probe("stale: every request about a rollout takes `timeline`")
def timelines(b):
    call, _ = b.say(r := b.fresh(), [r])
    now = b.post(f"checkpoints/{b.checkpoint()}/restore").json["timeline"]
    for rollout in (r, "never-seen"):
        for method, path, body in about(rollout, call):
            for timeline, want in [(now - 1, (410, "timeline_ended")), (now + 1, (400, "unknown_timeline"))]:
                ways = [(f"{path}?timeline={timeline}", body)]
                ways += [(path, body | {"timeline": timeline})] * (method != "GET")
                for target, data in ways:
                    answer = b.cluster.ask(method, target, data or None)
                    b.equal(
                        (answer.status, answer.status != 200 and answer.code),
                        want,
                        f"{method} {target} {data}",
                    )
            for bad in ("0", "-1", "x", "1.5", "9" * 30):
                b.equal(
                    b.cluster.ask(method, f"{path}?timeline={bad}", body or None).status, 400, f"{path} {bad}"
                )
    b.equal(b.post(f"rollouts/{r}/cancel?timeline={now - 1}", timeline=now).status, 400, "two timelines")
    untouched(b, r, "after all those")
    for method, path, body in about(r, call):
        b.equal(
            b.cluster.ask(method, f"{path}?timeline={now}", body or None).status, 200, f"the present: {path}"
        )


@probe("stale: a request with no timeline that waited through a restore does nothing")
def waited(b):
    cluster = b.cluster
    for how in ("worker", "host", "upload"):
        cluster.await_health()
        call, text = b.say(r := b.fresh(), [r])
        name, host = b.checkpoint(), cluster.hosts[-1]
        url, pid = host["workers"][0], cluster.health(host["workers"][0]).json["pid"]
        with frozen(*{"worker": [pid], "host": [-host["pid"]], "upload": []}[how]):
            if how == "upload":
                head = {"Content-Length": 2}
                late = [Exchange(url, "POST", f"/v1/rollouts/{r}/finish", cluster.token, b"{", head)]
            else:
                orders = (each for each in about(r, call) if each[0] == "POST")
                late = [Exchange(url, method, path, cluster.token, body) for method, path, body in orders]
                late.append(cluster.call(r, request_body("chat", [r, text, "stale"]), url=url))
            b.equal(b.step(name, "restore")[0], 200, "restore")
        if how == "upload":
            time.sleep(0.5)
            late[0].sock.sendall(b"}")
        b.equal({x.done().status for x in late} - {503, 410}, set(), f"behind a slow {how}")
        cluster.await_health()
        untouched(b, r, f"behind a slow {how}")


def churn(b):
    """Far more rollouts than a shard remembers in memory, and enough waste to drop every first segment."""

    def episode(number):
        if number % 12 == 0:
            b.send(f"filler{number}", [f"filler padded {noise(str(number), 300_000)}"]).done()
        b.post(f"rollouts/filler{number}/cancel")

    first = {file for host in b.cluster.hosts for file in Path(host["dir"]).glob("ledger/shard-????.log")}
    for start in range(0, 10_000, 1000):
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(episode, range(start, start + 1000)))
        b.post("rollouts/delete", rollouts=[f"filler{number}" for number in range(start, start + 1000)])
    b.checkpoint()
    b.post("checkpoints/delete", keep_last=1)
    until(lambda: first and not any(file.exists() for file in first), "every first segment dropped", 60)


@probe(
    "stale: the 410s outlast their checkpoints, compaction, a restart and every host's disk", chat_only=False
)
def for_ever(b):
    cluster, ghosts = b.cluster, {}
    cluster.replace((3, 1))
    kinds = ("live", "later", "deleted before", "deleted after", "later, deleted", "owed", "unconfirmed")
    rollouts = {f"g{number}-{each}": kind for number, kind in enumerate(kinds) for each in range(8)}

    def those(*wanted):
        return [r for r, kind in rollouts.items() if kind in wanted]

    def delete(names):
        for r in names:
            b.post(f"rollouts/{r}/finish")
        b.post("rollouts/delete", rollouts=names)

    for r in those("live", "deleted before", "deleted after"):
        b.say(r, [r])
    delete(those("deleted before"))
    with ThreadPoolExecutor(8) as pool:
        for r, (turns, call) in zip(
            those("unconfirmed"), pool.map(b.in_doubt, those("unconfirmed")), strict=True
        ):
            ghosts[r] = [*turns, b.model.seen(turns[0].split()[0])[0]["text"]], call
    held = {r: b.generating(r, r) for r in those("owed")}
    b.step("origin", "prepare")
    for count, r in enumerate(held, 1):
        b.release(r, held=count)
    b.step("origin", "commit")
    for r, exchange in held.items():
        ghosts[r] = [f"{r} hold ", exchange.done().reply[1]], exchange.reply[0]
    for r in rollouts.keys() - ghosts.keys():
        call, text = (
            ("none", "none") if r in those("deleted before") else b.say(r, ["lost"], dialect="responses")
        )
        ghosts[r] = ["lost", text], call
    delete(those("later, deleted"))
    for r in ("reused", "reused-deleted"):
        b.say(r, ["lost lookalike"])
    delete(["reused-deleted"])
    b.step("origin", "restore")
    delete(those("deleted after"))
    for r in those("unconfirmed"):
        b.post(f"rollouts/{r}/abandon")
    b.step(b.checkpoint(), "restore")

    def haunt(when):
        for r, (turns, call) in ghosts.items():
            code = "rollout_ended" if rollouts[r].startswith("deleted") else "discarded_history"
            answers = [b.send(r, [*turns, "on"])]
            if call.startswith("resp"):
                answers.append(b.send(r, ["on"], dialect="responses", previous_response_id=call))
            for way, answer in enumerate(answers):
                b.equal((answer.done().status, answer.code), (410, code), f"{rollouts[r]}, way {way}, {when}")

    def start_again(r):
        """A rollout that a restore discarded is free, even to get the very same reply."""
        call, text = b.say(r, ["lost lookalike"])
        parent = b.row(r, b.say(r, ["lost lookalike", text, "on"])[0])["parent"]
        # The agent from before the restore has the same key, and would send the very same.
        b.equal((parent["link"], parent["reason"]), ("unresolved", "ambiguous"), f"{r}, started again")
        present = f"/t/{b.get('timeline').json['timeline']}"
        child, _ = b.say(r, ["lost lookalike", text, "and on"], prefix=present)
        b.equal(b.row(r, child)["parent"]["id"], call, f"{r}, started again, naming its timeline")

    haunt("at first")
    churn(b)
    haunt("after compaction")
    restart(b)
    haunt("after a restart")
    for host in cluster.hosts:
        cluster.kill(host)
        cluster.revive(host, "empty")
        cluster.await_health()
        until(lambda h=host: h["name"] in {s["leader"] for s in b.get("status").json["shards"]}, "its lead")
        haunt(f"once {host['name']} leads again from an empty disk")
    b.step(b.checkpoint(), "restore")
    haunt("after another restore")
    start_again("reused")
    start_again("reused-deleted")
