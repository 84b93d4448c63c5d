"""Narrow cases that random faults seldom reach, each staged on purpose."""

import contextlib
import json
import socket
import struct
import subprocess
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from tests.independent.cluster import send_signal, until
from tests.independent.probe import RETRY, probe
from tests.independent.wire import Exchange, request_body


@contextlib.contextmanager
def frozen(*pids):
    try:
        for pid in pids:
            send_signal(pid, SIGSTOP)
        yield
    finally:
        for pid in pids:
            send_signal(pid, SIGCONT)


def prepared(b, name, **body):
    until(lambda: b.step(name, "prepare", **body)[0] == 200, "a prepared checkpoint")


@probe("a reply read whole on a reused connection, then a close or a reset")
def reused(b):
    for reset in (False, True) * 4:
        r, url = b.fresh(), b.cluster.urls[0]
        with socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1]))) as sock:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
            for turn in range(4):
                body, path = request_body("chat", [f"reuse{turn}"]), f"/r/{r}/v1/chat/completions"
                call, _ = Exchange(url, "POST", path, b.cluster.token, body, sock=sock.dup()).done().reply
                if turn < 3:
                    time.sleep(0.005)
        until(lambda r=r: "open" not in b.fates(r), "settled calls")
        outcome = b.step(r, "prepare")[1]
        if outcome == "prepared":
            b.step(r, "commit")
            paths = ("calls", "unconfirmed")[: 1 + reset]
            outcome = call in {row["id"] for path in paths for row in b.rows(f"checkpoints/{r}/{path}")}
        b.equal(outcome, True, f"reset={reset}: a row, or unconfirmed after a reset, with {b.row(r, call)}")
        b.tidy()


@probe("a worker that wakes after it was fenced sends nothing")
def zombie(b):
    url = b.cluster.urls[0]
    for event in ("pause", "restore", "cancel"):
        b.cluster.await_health()
        source, pid = b.checkpoint(), b.cluster.health(url).json["pid"]
        exchange = b.generating(r := b.fresh(), r, url=url)
        if event != "pause":
            b.step(r, "prepare")
            b.release(r, held=1)
        with frozen(pid):
            b.model.released[r].set()
            if event == "restore":
                b.equal(b.step(source, "restore")[0], 200, "a restore with a frozen worker")
            elif event == "cancel":
                b.post(f"rollouts/{r}/cancel")
            else:
                prepared(b, r)
        if event != "pause":
            b.step(r, "commit")
        exchange.wait(4)
        b.equal(exchange.reply, None, f"a reply from a worker that slept through a {event}")
        exchange.close()
        b.tidy()
    b.cluster.await_health()


@probe("a trainer's request that a frozen worker reads after a restore")
def late_requests(b):
    """The trainer hung up on that worker and repeated the request on another, as the client does."""
    for url, verb in zip(b.cluster.urls[::-1] * 2, ("cancel", "finish", "ack"), strict=False):
        b.cluster.await_health()
        exchange = b.generating(r := b.fresh(), r)
        b.step(r, "prepare")
        b.release(r, held=1)
        b.step(r, "commit")
        call, _ = exchange.done().reply
        body = {"call": call} if verb == "ack" else {}
        path = b.cluster.for_now(f"/v1/rollouts/{r}/{verb}")
        with frozen(b.cluster.health(url).json["pid"]):
            Exchange(url, "POST", path, b.cluster.token, body).done(2.5)
            b.post(f"rollouts/{r}/{verb}", **body)
            b.post(f"checkpoints/{r}/restore", from_timeline=b.get("status").json["timeline"])
            b.equal(b.fates(r), ["owed"], f"{verb}: after the restore")
        b.cluster.await_health()
        time.sleep(2)
        b.equal(b.fates(r), ["owed"], f"{verb}: once the worker is awake")


@probe("a reply that was given up does not arrive in a later pause")
def stragglers(b):
    slow, silent = b.send("slow", ["slow big"]), b.generating("vanished", "vanished")
    b.vanish_as_it_is_sent(silent, "vanished")
    until(
        lambda: b.fates("vanished") == ["in_doubt"] and b.fates("slow") == ["abandoned"], "both given up", 30
    )
    prepared(b, "stragglers", on_doubt="cancel")
    silent.come_back()
    b.equal([slow.done(5).reply, silent.done(8).reply], [None, None], "replies in the pause")


@probe("repeats around restores")
def around_restores(b):
    first, text = b.say("ar", ["ar"])
    b.post("rollouts/ar/abandon", request_id="once")
    early = b.generating("ar2", "ar-early")
    late, _ = b.say("ar2", ["ar-late"])
    held = [b.generating("ar3", "ar-lookalikes", "lookalike") for _ in range(2)]
    child = b.send("ar", ["ar", text, "ar-child hold"])
    until(lambda: b.model.seen("ar-child"), "the call at the model")
    b.step("ar", "prepare")
    b.release("ar-early")
    b.release("ar-lookalikes", held=3)
    timeline = b.post("checkpoints/ar/commit").json["timeline"]
    lookalikes, early = {x.done().reply[0] for x in held}, early.done().reply
    entry = next(e for e in b.rows("checkpoints/ar/rollouts") if e["rollout"] == "ar2")
    b.equal(
        entry,
        {"rollout": "ar2", "last_call": late, "held": [early[0]], "unconfirmed": []},
        "last_call is the last to arrive",
    )
    for leaving, want in [(0, 1), (1, 2), (0, 1)]:
        answer = b.post("checkpoints/ar/restore", from_timeline=timeline + leaving).json
        b.equal(answer, {"timeline": timeline + want}, "a restore, or its repeat after another")
    b.equal(b.step("ar", "commit"), (200, "committed"), "a commit repeated after a restore")
    b.equal(child.done(20).status, 410, "the carried call")
    b.equal(b.say("ar", ["ar"])[0], first, "restored, with a child that the checkpoint lacks")
    b.equal(
        {b.say("ar3", ["ar-lookalikes hold lookalike"])[0] for _ in range(2)},
        lookalikes,
        "two equal owed calls",
    )
    b.post("rollouts/ar2/abandon")
    b.equal(b.row("ar2", early[0])["fate"], "owed", "owed, after abandon")
    b.step("ar-b", "prepare")
    leaver = b.send("ar2", ["ar-early hold "])
    leaver.wait(0.5)
    leaver.close()
    time.sleep(0.5)
    b.step("ar-b", "commit")
    b.equal(b.say("ar2", ["ar-early hold "]), early, "owed, after a replay's client left at the gate")
    b.step("ar", "restore")
    quoting = ["ar-early hold ", early[1], "on"]
    b.equal(b.send("ar2", quoting).done().code, "discarded_history", "a quote of a reply that is still owed")
    b.equal(b.say("ar2", quoting[:1]), early, "owed, after that quote")
    b.equal(b.row("ar2", b.say("ar2", quoting)[0])["parent"]["id"], early[0], "a quote after the replay")
    exchange = b.generating("ar", "ar-open")
    late = b.post("rollouts/ar/abandon", request_id="once", timeline=timeline).code
    b.equal((late, "open" in b.fates("ar")), ("timeline_ended", True), "an abandon repeated after a restore")
    b.post("rollouts/ar/abandon", request_id="once")
    b.equal(exchange.done(20).code, "call_abandoned", "the same id in the present timeline")
    exchange.close()


@probe("a restored call whose only child is owed")
def owed_child(b):
    got = {r: b.say(r, [r]) for r in ("oc1", "oc2")}
    children = [b.send(r, [r, text, f"{r}-child hold"]) for r, (_, text) in got.items()]
    until(lambda: b.model.seen("oc1-child") and b.model.seen("oc2-child"), "the calls at the model")
    b.step("oc", "prepare")
    b.release("oc1-child", held=1)
    b.release("oc2-child", held=2)
    b.step("oc", "commit")
    b.equal([bool(child.done().reply) for child in children], [True, True], "the held children")
    b.step("oc", "restore")
    b.equal(b.say("oc1", ["oc1"]) == got["oc1"], False, "a replay, with a held child in the checkpoint")
    b.step(b.checkpoint(), "restore")
    b.equal(b.fates("oc2"), ["delivered"], "a checkpoint that omits the owed child")
    b.equal(b.say("oc2", ["oc2"]), got["oc2"], "restored from that one")


@probe("a marked retry waits for a reply that is being sent")
def being_sent(b):
    first = b.send("bs", ["bs big"])
    first.sock.recv(1, socket.MSG_PEEK)
    again = b.send("bs", ["bs big"], RETRY)
    b.equal(again.wait(0.3), False, "answered before the first had an outcome")
    first.done()
    b.equal((bool(again.done().reply), len(b.model.seen("bs"))), (True, 1), "a replay")


@probe("replies survive a host that dies with its disk while another lags")
def lagging(b):
    cluster = b.cluster
    for lost, lagger, third in (cluster.hosts[:3], cluster.hosts[:3][::-1]):
        got = {}
        with frozen(-lagger["pid"]):
            for r in [b.fresh() for _ in range(12)]:
                got[r] = until(
                    lambda r=r, h=third: b.send(r, [r], url=h["workers"][0]).done().reply, "a reply"
                )
            cluster.kill(lost)
        cluster.revive(lost, "empty")
        cluster.await_health()
        for r, (call, text) in got.items():
            rows = {row["id"]: row["reply"] for row in b.rows(f"rollouts/{r}/calls?include=reply")}
            b.equal((rows.get(call) or {}).get("content"), text, "a received reply")
        b.tidy()


@probe("30 s to the model when the trainer, the coordinator and the control store all die")
def thirty(b):
    cluster = b.cluster
    coordinator = cluster.health(cluster.urls[0]).json["pid"]
    stream = b.generating("quiet", "quiet", stream=True, url=cluster.urls[-1])
    answer = Exchange(
        cluster.urls[0], "POST", cluster.for_now("/v1/checkpoints/thirty/prepare"), cluster.token
    ).done()
    b.equal(answer.status, 200, "prepare")
    calls = {f"w{i}": b.send(f"w{i}", [f"w{i}"], url=url) for i, url in enumerate(cluster.urls[1:] * 3)}
    with frozen(*cluster.control()):
        send_signal(coordinator, SIGKILL)
        for tag, exchange in calls.items():
            exchange.done(40)
            waits = [round(g["start"] - exchange.sent, 2) for g in b.model.seen(tag)]
            b.equal(
                bool(waits) and waits[0] <= 30,
                True,
                f"waited {waits}: {exchange.status} {exchange.body[:200]}",
            )
    stream.wait(4)
    b.equal(b"re quiet" in stream.raw, False, "a keep-alive event with part of a reply")
    b.release("quiet")
    b.equal(
        (stream.done().reply or [0, 0])[1], b.model.seen("quiet")[0]["text"], "a stream after keep-alives"
    )
    b.equal(b.step("thirty", "commit")[0], 409, "the commit")
    cluster.await_health()


@probe("export", chat_only=False)
def export(b):
    b.say("ex", ["ex", b.say("ex", ["ex"])[1], "on"])
    name, target = b.checkpoint(), b.cluster.folder / "out.jsonl"
    command = [b.cluster.command[0], "export", target, "--dir", b.cluster.dir, "--checkpoint", name]
    statuses = [
        subprocess.run(command + more, capture_output=True).returncode for more in ([], [], ["--force"])
    ]
    b.equal([status == 0 for status in statuses], [True, False, True], "export, again, and with --force")
    keys = ("rollout", "calls", "token_ids", "loss_mask", "logprobs")
    lists = map(json.loads, target.read_bytes().splitlines()), b.rows(f"checkpoints/{name}/samples")
    written, served = (sorted([sample[key] for key in keys] for sample in samples) for samples in lists)
    b.equal(written == served, True, "the file is what the API serves")
