"""A commit that is not waited for: nothing that the trainer does after its answer may enter it."""

import sqlite3
import time
from contextlib import closing
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from tests.independent.cluster import send_signal, until
from tests.independent.probe import probe
from tests.independent.probe_control import ids
from tests.independent.probe_rolling import Roll
from tests.independent.wire import Exchange


class Undecided:
    """A prepared pause. One client will take no byte of its held reply, which keeps the decision waiting."""

    def __init__(self, b, **prepare):
        b.cluster.await_health()
        self.b, self.name, self.silent, self.held = b, b.fresh(), b.fresh(), b.fresh()
        self.calls = [b.generating(tag, tag, url=b.cluster.urls[0]) for tag in (self.silent, self.held)]
        self.timeline = b.get("timeline").json["timeline"]
        self.epoch = b.post(f"checkpoints/{self.name}/prepare", **prepare).json["epoch"]
        b.release(self.silent, held=1)
        b.release(self.held, held=2)
        self.calls[0].lose_data()

    def commit(self, url, **body):
        body |= {"epoch": self.epoch, "timeline": self.timeline}
        return Exchange(url, "POST", f"/v1/checkpoints/{self.name}/commit", self.b.cluster.token, body)

    def go_on(self, url, **body):
        told = self.commit(url, wait=False, **body).done()
        self.b.equal((told.status, told.json.get("state")), (200, "prepared"), f"the answer {told.body}")

    def decided(self, **body):
        answer = self.b.post(f"checkpoints/{self.name}/commit", epoch=self.epoch, **body)
        self.calls[0].close(reset=True)
        return answer.json

    def rollouts(self):
        return {line["rollout"]: line for line in self.b.rows(f"checkpoints/{self.name}/rollouts")}


def proofs(b, path, rollout):
    samples = (sample for sample in b.rows(path) if sample["rollout"] == rollout)
    return [span["call"] for sample in samples for span in sample["spans"] if span["trained"]]


@probe("going on: weights, calls, starts, forks, rewinds, acks, endings and deletions after the answer")
def nothing_later_enters(b):
    b.post("weights", version="before")
    rollouts = parent, rewound, finished, acked, deleted = [b.fresh() for _ in range(5)]
    earlier = b.post(f"checkpoints/{b.checkpoint()}/commit").json
    said = {rollout: b.say(rollout, [rollout]) for rollout in rollouts}
    b.post(f"rollouts/{deleted}/finish")
    _, unconfirmed = b.in_doubt(doubted := b.fresh())
    pause = Undecided(b)
    pause.go_on(b.cluster.urls[-1], metadata={"step": 1})
    b.post("weights", version="after")
    started, child, new = b.fresh(), b.fresh(), b.fresh()
    lives = [{"rollout": rewound, "life": 1}]
    answers = [
        b.post(f"rollouts/{started}/start", max_calls=5),
        b.post(f"rollouts/{parent}/fork", at=said[parent][0], into=[child], timeline=pause.timeline),
        b.post(
            f"checkpoints/{earlier['name']}/rewind",
            epoch=earlier["epoch"],
            timeline=pause.timeline,
            request_id=new,
            rollouts=lives,
        ),
        b.post(f"rollouts/{finished}/finish", last_call=said[finished][0]),
        b.post(f"rollouts/{acked}/ack", call=said[acked][0]),
        b.post(f"rollouts/{doubted}/ack", call=unconfirmed),
        b.post("rollouts/delete", rollouts=[deleted]),
    ]
    b.equal([answer.status for answer in answers], [200] * 7, "the trainer's requests")
    held, text = pause.calls[1].done().reply
    later = [b.say(new, [new])[0], b.say(pause.held, [f"{pause.held} hold ", text, "on"])[0]]
    b.equal({b.row(new, later[0])["weight_version"]}, {"after"}, "a later call's weights")
    b.equal(b.get(f"checkpoints/{pause.name}").json["state"], "prepared", "still undecided")
    final = pause.decided()
    b.equal(
        [final.get(key) for key in ("state", "weight_version", "metadata")],
        ["committed", "before", {"step": 1}],
        "the outcome",
    )
    own = {*rollouts, doubted, pause.held, pause.silent, started, child, new}
    wanted = {call: "delivered" for call, _ in said.values()} | {held: "held"}
    rows = (row for row in b.rows(f"checkpoints/{pause.name}/calls") if row["rollout"] in own)
    b.equal({row["id"]: row["kind"] for row in rows}, wanted, "its rows")
    listed = pause.rollouts()
    b.equal(listed.keys() & own, own - {deleted, started, child, new}, "its rollouts")
    b.equal(listed[doubted]["unconfirmed"], [unconfirmed], "a call that was acked afterwards")
    for rollout in (finished, acked, pause.held):
        b.equal(proofs(b, f"checkpoints/{pause.name}/samples", rollout), [], "later proofs")
    following = ids(b, b.checkpoint())
    b.equal([call in following for call in (*later, unconfirmed)], [True] * 3, "the next checkpoint")
    b.equal(said[rewound][0] in following, False, "the rewound call in the next checkpoint")
    b.step(pause.name, "restore")
    b.equal(b.get("weights").json["version"], "before", "the restored weights")
    b.equal({row["id"] for row in b.rows("calls") if row["rollout"] in own}, set(wanted), "the restored rows")
    for rollout in (rewound, finished):
        call, _ = b.say(rollout, [rollout, said[rollout][1], "on"])
        b.equal(b.row(rollout, call)["parent"]["id"], said[rollout][0], "a restored link")


@probe("going on: a repeat on another worker keeps the first request's metadata and `without`")
def repeated_elsewhere(b):
    for slow in (False, True):
        b.say(left_out := b.fresh(), [left_out])
        pause, url = Undecided(b), b.cluster.urls[-1]
        pause.go_on(url, metadata={"snapshots": "kept"}, without=[left_out])
        repeat = pause.commit(b.cluster.urls[1])
        pause.calls[1].done()
        time.sleep(1)
        pid = b.cluster.health(url).json["pid"]
        send_signal(pid, SIGSTOP if slow else SIGCONT)
        pause.calls[0].close(reset=True)
        repeat.wait(1.2)  # Too short a silence for the first worker to be taken for lost.
        send_signal(pid, SIGCONT)
        repeat.done()
        final = pause.decided()
        b.equal(
            (final["state"], final["metadata"], final["counts"]["without"]),
            ("committed", {"snapshots": "kept"}, 1),
            f"the outcome, if the first worker is {'slow' if slow else 'well'}",
        )


@probe("going on: the worker that answered is killed or drained, or another prepare or a restore follows")
def interrupted(b):
    for how in (SIGKILL, SIGTERM, "prepare", "restore"):
        base, version = b.checkpoint(), b.fresh()
        b.post("weights", version=version)
        pause, url = Undecided(b), b.cluster.urls[-1]
        pid = b.cluster.health(url).json["pid"]
        pause.go_on(url, metadata={"of": version})
        if how in (SIGKILL, SIGTERM):
            send_signal(pid, how)
        held, _ = pause.calls[1].done().reply
        b.post("weights", version=b.fresh())
        if how == "prepare":
            b.equal(
                b.step(following := b.fresh(), "prepare") in [(409, "busy"), (200, "prepared")], True, how
            )
            b.step(following, "abort")
        elif how == "restore":
            b.equal(b.step(base, "restore")[0], 200, how)
        states = "committed", "refused"
        until(lambda p=pause, s=states: b.get(f"checkpoints/{p.name}").json["state"] in s, "a decision", 45)
        final = pause.decided()
        reason = {SIGKILL: "worker_unreachable", "restore": "restored"}.get(how)
        b.equal(final["reason"], reason, f"{how}: {final}")
        if final["state"] == "committed":
            b.equal((final["weight_version"], final["metadata"]), (version, {"of": version}), how)
            b.equal(ids(b, pause.name).get(held), "held", f"{how}: the held reply")
        b.cluster.await_health()
        b.step(name := b.fresh(), "prepare", on_doubt="keep")
        b.equal(b.step(name, "commit"), (200, "committed"), f"{how}: the next checkpoint")
        b.equal(held in ids(b, name), how != "restore", f"{how}: the held reply in the next checkpoint")


@probe("going on: `name_sending` names a client that is losing its reply, and a lost worker's doubt refuses")
def named(b):
    b.checkpoint()
    exchange = b.generating(tag := b.fresh(), tag)
    exchange.lose_data()
    b.model.released[tag].set()
    until(lambda: exchange.dropped, "the reply on its way")
    told = b.post(f"checkpoints/{(name := b.fresh())}/prepare", name_sending=True).json
    b.equal(told.get("sending"), [tag], "those that a reply may still reach")
    path, body = f"checkpoints/{name}/reopen", {"epoch": told["epoch"], "rollouts": []}
    until(lambda: b.post(path, **body).json["sending"] == [], "its quiet", 20)
    exchange.come_back()
    exchange.wait(4)
    b.equal(exchange.reply, None, "a reply after it was called quiet")
    b.equal(b.step(name, "commit"), (200, "committed"), "the commit")
    b.equal([line["rollout"] for line in b.rows(f"checkpoints/{name}/unconfirmed")].count(tag), 1, "its call")
    exchange.close(reset=True)
    b.checkpoint()
    b.lost_with_worker(doubted := b.fresh())
    for url in b.cluster.urls:
        path = b.cluster.for_now(f"/v1/checkpoints/{b.fresh()}/prepare")
        told = Exchange(url, "POST", path, b.cluster.token, {"name_sending": True}).done().json
        b.equal((told.get("reason"), told.get("doubted")), ("in_doubt", [doubted]), f"a prepare at {url}")


@probe("going on: a bare repeat learns the outcome of a roll, and of a pause whose control store was away")
def bare(b):
    cluster, wanted = b.cluster, ("committed", {"snapshots": "kept"})
    for _ in range(5):
        roll = Roll(b)
        path = cluster.for_now(f"/v1/checkpoints/{roll.name}/commit")
        without = [line["rollout"] for line in b.rows(f"checkpoints/{roll.name}/uncut?epoch={roll.epoch}")]
        body = {"epoch": roll.epoch, "wait": False, "without": without, "metadata": wanted[1]}
        b.equal(Exchange(cluster.urls[0], "POST", path, cluster.token, body).done().status, 200, "the answer")
        final = Exchange(cluster.urls[-1], "POST", path, cluster.token, {"epoch": roll.epoch}).done().json
        b.equal((final.get("state"), final.get("metadata")), wanted, f"a roll: {final}")
    pause = Undecided(b)
    pause.go_on(cluster.urls[-1], metadata=wanted[1])
    pause.calls[1].done()
    for number, seconds in ((SIGSTOP, 8), (SIGCONT, 0)):
        for pid in cluster.control():
            send_signal(pid, number)
        pause.calls[0].close(reset=True)
        time.sleep(seconds)
    final = pause.decided()
    if final["state"] != "refused":  # Safe, and the trainer has been told that it may be.
        b.equal((final["state"], final["metadata"]), wanted, f"a pause: {final}")
    print(f"{'':9}the pause was {final['state']}: {final['detail']}")


@probe("going on: a control store from just before a decision is not trusted after every host is killed")
def witnessed(b):
    cluster = b.cluster
    if "sqlite" not in cluster.command:  # The other members of etcd would make up for one old disk.
        return
    for _ in range(3):
        pause, old = Undecided(b), cluster.folder / "old.db"
        pause.go_on(cluster.urls[-1])
        with (
            closing(sqlite3.connect(cluster.dir / "control.db")) as db,
            closing(sqlite3.connect(old)) as copy,
        ):
            db.backup(copy)
        pause.calls[0].close(reset=True)
        answer = pause.commit(cluster.urls[-1]).done()
        for host in cluster.hosts:
            send_signal(-host["pid"], SIGKILL)
        b.equal(answer.json["state"], "committed", "the commit")
        cluster.stop()
        for file in cluster.dir.glob("control.db*"):
            file.unlink()
        old.rename(cluster.dir / "control.db")
        logs = [cluster.folder / "output.log", *cluster.dir.glob("*/node.log")]
        for log in logs:
            log.write_text("")
        cluster.up = cluster.spawn(cluster.command)
        until(lambda logs=logs: any("is older than" in log.read_text() for log in logs), "its complaint", 40)
        told = Exchange(cluster.urls[0], "GET", f"/v1/checkpoints/{pause.name}", cluster.token).done(10)
        b.equal(told.status in (None, 503), True, f"what it says of the checkpoint: {told.body}")
        cluster.replace(cluster.size)
