"""Signals that stop a worker, a node or a host's group gently, step by step."""

import time
from signal import SIGTERM, SIGUSR1

from tests.independent.cluster import processes, send_signal, until
from tests.independent.probe import probe
from tests.independent.wire import Exchange


def target(b, what):
    """(host, a worker's URL, that worker's pid, the pid to signal)"""
    b.cluster.await_health()
    host = b.cluster.hosts[0]
    url = host["workers"][0]
    worker = b.cluster.health(url).json["pid"]
    return host, url, worker, {"worker": worker, "node": host["pid"], "group": -host["pid"]}[what]


def drain(b, pid, url):
    send_signal(pid, SIGTERM)
    until(lambda: b.cluster.health(url).status != 200, "healthz to stop answering 200", 10)


def comes_back(b, what, host, worker):
    until(lambda: worker not in b.cluster.members(host), "the worker's exit", 70)
    if what != "worker":
        until(lambda: not b.cluster.members(host), "the host's exit", 70)
        b.cluster.revive(host)
    b.cluster.await_health()


@probe("draining: open calls go on, through a checkpoint")
def open_calls(b):
    for what in ("worker", "node", "group"):
        host, url, worker, pid = target(b, what)
        held, carried = (b.generating(r, r, url=url) for r in (f"{what}-held", f"{what}-carried"))
        idle = {b.cluster.health(u).json["pid"] for u in host["workers"] if u != url and what != "worker"}
        drain(b, pid, url)
        until(lambda i=idle, h=host: not i & {*b.cluster.members(h)}, "the idle workers' exit", 10)
        b.equal(b.cluster.health(url).status, 503, f"{what}: healthz")
        new = b.send(r := b.fresh(), [r], url=url).done()
        have = new.status, new.code, "retry-after" in new.headers, b.fates(r)
        b.equal(have, (503, "worker_stopping", True, []), f"{what}: a new call")
        answer = Exchange(
            url, "POST", b.cluster.for_now(f"/v1/checkpoints/{r}/prepare"), b.cluster.token
        ).done()
        b.equal(answer.json.get("state"), "prepared", f"{what}: prepare on the draining worker")
        b.release(f"{what}-held", held=1)
        b.equal(held.wait(0.5), False, f"{what}: an answer in the pause")
        b.equal(b.step(r, "commit"), (200, "committed"), f"{what}: commit")
        b.model.released[f"{what}-carried"].set()
        kinds = {row["id"]: row["kind"] for row in b.rows(f"checkpoints/{r}/calls")}
        b.equal([kinds.get(x.done().reply[0]) for x in (held, carried)], ["held", None], f"{what}: kinds")
        comes_back(b, what, host, worker)
        b.equal(b.fates(f"{what}-carried"), ["delivered"], f"{what}: the last call's fate")


@probe("draining: a signal in a pause")
def in_a_pause(b):
    for what in ("worker", "node", "group"):
        for waiting in (0, 1):
            host, url, worker, pid = target(b, what)
            b.step(r := b.fresh(), "prepare")
            queued = [b.send(r, [r], url=url) for _ in range(waiting)]
            b.await_fates(r, *["open"] * waiting)
            drain(b, pid, url)
            time.sleep(2)
            b.equal(b.step(r, "commit"), (200, "committed"), f"{what}: commit")
            b.equal([x.done().status for x in queued], [200] * waiting, f"{what}: a call at the gate")
            comes_back(b, what, host, worker)


@probe("draining: a second signal, and the end of drain_s")
def cut_short(b):
    for what, twice in [("worker", True), ("node", True), ("worker", False)]:
        host, url, worker, pid = target(b, what)
        exchange, began = b.generating(r := b.fresh(), r, url=url), time.time()
        drain(b, pid, url)
        if twice:
            send_signal(pid, SIGTERM)
        b.equal(exchange.done(70).status, 503, f"{what}: a call that is still open")
        b.equal(time.time() - began < 30, twice, f"{what}: answered before drain_s was over")
        comes_back(b, what, host, worker)
        b.equal(b.fates(r), ["abandoned"], f"{what}: its fate")
        b.checkpoint()


@probe("draining: a pause that is under way when drain_s ends")
def overtime(b):
    host, url, worker, pid = target(b, "node")
    held = b.generating(r := b.fresh(), r, url=url)
    drain(b, pid, url)
    time.sleep(22)
    b.step(r, "prepare")
    b.release(r, held=1)
    b.equal(held.wait(12), False, "an answer in the pause")
    b.equal(b.post(f"checkpoints/{r}/commit").json["counts"]["held"], 1, "held in the checkpoint")
    b.equal(held.done().status, 200, "the held call")
    comes_back(b, "node", host, worker)


@probe("draining: every host at once, with SIGUSR1 first")
def everybody(b):
    cluster = b.cluster
    workers = {cluster.health(url).json["pid"] for url in cluster.urls}
    calls = {(r := b.fresh()): b.generating(r, r, url=url) for url in cluster.urls}
    for host in cluster.hosts:
        send_signal(host["pid"], SIGUSR1)
    until(lambda: all(cluster.health(url).status == 503 for url in cluster.urls), "all draining", 10)
    for r, exchange in calls.items():
        b.model.released[r].set()
        b.equal(exchange.done().status, 200, "an open call")
    until(lambda: not workers & {pid for pid, _, _ in processes()}, "the workers' exit", 70)
    for host in cluster.hosts:
        send_signal(host["pid"], SIGTERM)
    until(lambda: not any(cluster.members(host) for host in cluster.hosts), "the hosts' exit", 70)
    cluster.stop()
    cluster.start()
    b.equal([b.fates(r) for r in calls], [["delivered"]] * len(calls), "fates")
    b.checkpoint()


def until_committed(b, name):
    """Prepares on the last host, and commits. [(when it began, how it ended)] for each refusal."""
    refusals = []
    while len(refusals) < 5:
        path, began = b.cluster.for_now(f"/v1/checkpoints/{name}/prepare"), time.time()
        answer = Exchange(b.cluster.urls[-1], "POST", path, b.cluster.token).done()
        if answer.status == 503:
            answer = b.post(f"checkpoints/{name}/prepare")
        if answer.status == 200:
            answer = b.post(f"checkpoints/{name}/commit", epoch=answer.json["epoch"])
        if answer.json.get("state") == "committed":
            break
        refusals.append((began, answer.json))
    return refusals


@probe("draining: a prepare just as idle workers leave")
def leaving(b):
    for what in ("worker", "node", "group"):
        for delay in (0, 0.002, 0.005, 0.02, 0.1, 0.25, 0.5):
            host, _, worker, pid = target(b, what)
            send_signal(pid, SIGTERM)
            time.sleep(delay)
            refusals = until_committed(b, name := b.fresh())
            when = f"{delay} s after a signal to the {what}"
            b.equal(b.get(f"checkpoints/{name}").json["state"], "committed", f"{when}, in the end")
            comes_back(b, what, host, worker)
            b.equal(refusals, [], f"{when}: refusals")
            b.tidy()
