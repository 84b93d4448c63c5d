"""What a short barrier could get wrong: a crash just after a commit, and connections made in the pause."""

import contextlib
import socket
import time
from signal import SIGKILL

from tests.independent.cluster import send_signal
from tests.independent.probe import probe
from tests.independent.probe_control import ids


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
