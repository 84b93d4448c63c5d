"""What a short barrier could get wrong: a crash just after a commit, and connections that linger."""

import contextlib
import itertools
import socket
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from tests.independent.cluster import send_signal, until
from tests.independent.probe import probe
from tests.independent.probe_control import ids
from tests.independent.probe_edges import prepared

SIZES = (300_000, 1_500_000)  # More than a client that does not read takes, and less than the kernels do.


@probe("barrier: a checkpoint outlives every host, killed as its commit is answered")
def crash_after_commit(b):
    cluster = b.cluster
    for lost in (None, *cluster.hosts[:2]):
        cluster.await_health()
        name, tags = b.fresh(), [b.fresh() for _ in range(12)]
        before = [b.say(tag, [tag])[0] for tag in tags[:4]]
        calls = [b.generating(tag, tag) for tag in tags[4:]]
        b.step(name, "prepare")
        for count, tag in enumerate(tags[4:], 1):
            b.release(tag, held=count)
        for exchange in calls[:3]:
            exchange.close()
        queued = [b.send(b.fresh(), ["queued"]) for _ in range(30)]
        time.sleep(0.3)
        answer = b.step(name, "commit")
        for host in cluster.hosts:
            send_signal(-host["pid"], SIGKILL)
        b.equal(answer, (200, "committed"), "commit")
        held = [x.done().reply[0] for x in calls[3:]]
        for exchange in queued:
            exchange.done()
        for host in cluster.hosts:
            cluster.kill(host)
            cluster.revive(host, "empty" if host is lost else "whole")
        cluster.await_health()
        b.equal(b.step(name, "restore")[0], 200, "restore")
        kinds = dict.fromkeys(before, "delivered") | dict.fromkeys(held, "held")
        rows = [row for row in b.rows(f"checkpoints/{name}/calls") if row["rollout"] in tags]
        b.equal({row["id"]: row["kind"] for row in rows}, kinds, "its rows")
        b.equal({row["id"] for row in b.rows("calls")}, ids(b, name).keys(), "the restored ledger")
        b.equal([b.say(tag, [f"{tag} hold "])[0] for tag in tags[7:]], held, "the replays")


@probe("barrier: a queued call is served though the model server drops its idle connections in the pause")
def idle_connections(b):
    b.step(name := b.fresh(), "prepare")
    calls = {tag: b.send(tag, [tag]) for tag in [b.fresh() for _ in range(60)]}
    for tag in calls:
        b.await_fates(tag, "open")
    time.sleep(2)
    b.equal([tag for tag in calls if b.model.seen(tag)], [], "calls at the model in the pause")
    for connection in list(b.model.connections):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    b.equal(b.step(name, "commit"), (200, "committed"), "commit")
    b.equal({(x.done().status, len(b.model.seen(tag))) for tag, x in calls.items()}, {(200, 1)}, "the calls")


@probe("barrier: a dead or frozen worker's kernel delivers nothing in a pause")
def orphans(b):
    cluster = b.cluster
    ways = itertools.product((SIGKILL, SIGSTOP), (("worker", "keep"), ("host", "abandon")))
    for signal, (what, settled_by) in ways:
        cluster.await_health()
        host, tags = cluster.hosts[-1], [b.fresh() for _ in range(4)]
        url = host["workers"][0]
        pid = -host["pid"] if what == "host" else cluster.health(url).json["pid"]
        lossy = [b.generating(tag, tag, url=url, stream=tag == tags[0]) for tag in tags[:2]]
        slow = [
            b.generating(tag, tag, f"big={size}", url=url) for tag, size in zip(tags[2:], SIZES, strict=True)
        ]
        for exchange in lossy:
            exchange.lose_data()
        for tag in tags:
            b.model.released[tag].set()
        until(lambda lossy=lossy: all(exchange.dropped for exchange in lossy), "replies on their way")
        for exchange in slow:
            exchange.sock.recv(1, socket.MSG_PEEK)
        send_signal(pid, signal)
        try:
            if settled_by == "abandon":
                until(lambda tags=tags: all(b.fates(tag) != ["open"] for tag in tags), "settled calls", 30)
                for tag in tags:
                    b.post(f"rollouts/{tag}/abandon")
            prepared(b, name := b.fresh(), on_doubt="keep" if settled_by == "keep" else "refuse")
            for exchange in lossy:
                exchange.come_back()
            for _ in range(40):
                for exchange in lossy + slow:
                    exchange.wait(0.05)
                time.sleep(0.1)
            b.equal([bool(x.reply) for x in lossy + slow], [False] * 4, f"{signal.name} of a {what}: replies")
            b.step(name, "abort")
        finally:
            send_signal(pid, SIGCONT)
        for exchange in lossy + slow:
            exchange.close(reset=True)
        b.tidy()
    cluster.await_health()
