"""The trainer's requests, line by line, each of them repeated."""

import time

from tests.independent.cluster import until
from tests.independent.probe import RETRY, probe
from tests.independent.wire import Exchange

METADATA = [{"a": [1, None, 2**70, -(2**63) - 1, 1e-320], "é☃": "\x00"}, [], "", 0, False, 1.5]
FIELDS = {"name", "state", "epoch", "timeline", "reason", "detail", "counts", "doubted", "metadata"}


def ids(b, name):
    return {row["id"]: row["kind"] for row in b.rows(f"checkpoints/{name}/calls")}


@probe("prepare, commit and abort")
def steps(b):
    first = b.post("checkpoints/s/prepare").json
    b.equal(FIELDS - first.keys(), set(), "missing fields")
    b.equal(b.post("checkpoints/s/prepare").json, first, "prepare, repeated")
    b.equal(b.step("s2", "prepare"), (409, "busy"), "another name")
    b.equal(
        [b.step("s", "restore"), b.get("checkpoints/s/calls").status],
        [(409, "not_committed"), 409],
        "unready",
    )
    b.equal(b.cluster.health(b.cluster.urls[0]).status, 200, "healthz in a pause")
    b.equal([b.step("s", "abort") for _ in range(2)], [(200, "aborted")] * 2, "abort, repeated")
    b.equal(b.step("s", "commit"), (409, "aborted"), "commit after abort")
    second = b.post("checkpoints/s/prepare").json
    b.equal(second["epoch"], first["epoch"] + 1, "the next epoch")
    b.equal(
        [b.step("s", verb, epoch=first["epoch"])[0] for verb in ("abort", "commit")],
        [409] * 2,
        "an old epoch",
    )
    done = b.post("checkpoints/s/commit", epoch=second["epoch"], metadata=1).json
    b.equal(b.post("checkpoints/s/commit", epoch=second["epoch"], metadata=1).json, done, "commit, repeated")
    changed = b.post("checkpoints/s/commit", epoch=second["epoch"], metadata=2).json
    b.equal(changed["error"]["code"], "metadata_changed", "commit, repeated with other metadata")
    b.equal(b.post("checkpoints/s/commit", epoch=second["epoch"]).json, done, "commit, repeated with none")
    b.equal(
        [b.step("s", verb) for verb in ("prepare", "abort")], [(409, "committed")] * 2, "a committed name"
    )
    b.equal([done in b.rows("checkpoints"), b.get("status").json["pause"]], [True, None], "listed, and open")
    for verb in ("commit", "abort", "restore"):
        b.equal(b.step("nobody", verb), (404, "unknown_checkpoint"), f"{verb} of an unknown name")
    for body in ({"pause_limit_s": 29}, {"drain_s": -1}, {"on_doubt": "x"}, {"typo": 1}, {"drain_s": "1"}):
        b.equal(b.step("bad", "prepare", **body), (400, "invalid_request"), f"prepare with {body}")
    b.equal(b.cluster.ask("POST", "/v1/checkpoints/bare/prepare").status, 200, "no body")
    b.equal(b.cluster.ask("POST", "/v1/checkpoints/bare/commit").json["metadata"], {}, "no body")
    for verb, want in [("prepare", "prepared"), ("commit", "committed")]:
        path = b.cluster.for_now(f"/v1/checkpoints/race/{verb}")
        racing = [Exchange(url, "POST", path, b.cluster.token) for url in b.cluster.urls]
        states = {x.done().json.get("state") for x in racing if x.done().status != 503}
        b.equal(states, {want}, f"{verb} on every worker at once")
    b.step("late", "prepare", pause_limit_s=2)
    b.say("late", ["late"])
    b.equal(b.step("late", "commit"), (409, "pause_limit"), "commit after the limit")
    b.equal([b.step("late", "prepare")[0], b.step("late", "commit")[0]], [200, 200], "a refused name, again")


@probe("any JSON as metadata")
def metadata(b):
    for value in [*METADATA, {"big": "z" * 900_000}]:
        b.step(name := b.fresh(), "prepare")
        b.equal(b.step(name, "commit", metadata=value), (200, "committed"), f"commit with {value!r:.40}")
        b.equal(repr(b.get(f"checkpoints/{name}").json["metadata"]), repr(value), "stored metadata")
        b.tidy()
        b.say(name, ["meta"])
        b.equal(b.post(f"rollouts/{name}/finish", metadata=value).status, 200, f"finish with {value!r:.40}")
    b.step("half", "prepare")
    b.equal(b.step("half", "commit", metadata="\ud83d")[0] in (200, 400), True, "a lone surrogate")
    b.equal(b.step("half", "commit"), (200, "committed"), "a commit after that")


@probe("held, abandoned, carried and new calls; restore")
def pause(b):
    rival = b.checkpoint()
    before, text = b.say("p-done", ["p-done"])
    calls = {
        name: b.generating(name, name) for name in ("p-held", "p-left", "p-silent", "p-cancel", "p-carried")
    }
    b.step("p", "prepare")
    calls["p-new"] = b.send("p-new", ["p-new"])
    for count, name in enumerate(("p-held", "p-left", "p-silent", "p-cancel"), 1):
        b.release(name, held=count)
    calls["p-left"].close()
    calls["p-silent"].go_silent()
    for rollout in ("p-cancel", "p-done"):
        b.post(f"rollouts/{rollout}/cancel")
    b.equal(calls["p-cancel"].done(20).status, 410, "a held call, cancelled")
    time.sleep(5)
    done = b.post("checkpoints/p/commit").json
    if done["state"] != "committed":
        raise AssertionError(f"a held call's silent client did not stay, so is abandoned; but: {done}")
    held, rows = calls["p-held"].done().reply, ids(b, "p")
    b.equal([done["counts"][k] for k in ("held", "abandoned", "carried")], [1, 3, 1], "counts")
    b.equal([b.fates(r) for r in ("p-left", "p-silent", "p-cancel")], [["abandoned"]] * 3, "fates")
    b.equal((rows[before], rows[held[0]]), ("delivered", "held"), "kinds")
    new = calls["p-new"].done().reply
    b.equal(b.row("p-new", new[0])["epoch"], done["epoch"] + 1, "the new call's epoch")
    timeline = done["timeline"]
    answers = [b.post("checkpoints/p/restore", from_timeline=timeline).json for _ in range(2)]
    b.equal(answers, [{"timeline": timeline + 1}] * 2, "restore, repeated")
    b.equal(b.step(rival, "restore", from_timeline=timeline), (409, "timeline_changed"), "a rival restore")
    b.equal(calls["p-carried"].done(20).status, 410, "an open call at a restore")
    b.equal(b.send("p-new", ["x"], prefix=f"/t/{timeline}").done().status, 410, "an earlier timeline")
    gone = b.send("p-new", ["p-new", new[1], "on"]).done()
    b.equal((gone.status, gone.code), (410, "discarded_history"), "discarded history")
    b.equal(b.post("rollouts/p-new/ack", call=new[0]).status, 404, "an ack of a discarded call")
    b.equal((b.fates("p-held"), held[0] in ids(b, b.checkpoint())), (["owed"], False), "owed, and omitted")
    b.equal(b.say("p-held", ["p-held hold "]), held, "owed, unmarked")
    b.equal(ids(b, b.checkpoint()).get(held[0]), "delivered", "owed, then given")
    b.equal(
        [b.say("p-done", ["p-done"])[0] == before for _ in range(2)], [True, False], "restored: replay once"
    )
    b.step("p", "restore")
    b.equal(
        [b.say("p-done", ["p-done"], {"x-stainless-retry-count": n}) for n in (1, 2)],
        [(before, text)] * 2,
        "restored, marked",
    )
    b.post("rollouts/p-held/cancel")
    b.equal(b.fates("p-held"), ["abandoned"], "owed, cancelled")
    b.step("p2", "prepare")
    b.step("p", "restore")
    b.equal(b.step("p2", "commit"), (409, "restored"), "a restore in a pause")
    b.equal(ids(b, "p"), rows, "the checkpoint, after all that")


def vanished(b, r):
    """What checkpoint `r` made of rollout `r`'s one held call. An ack tells whether it was sent."""
    (row,), named = b.rows(f"rollouts/{r}/calls"), b.rows(f"checkpoints/{r}/unconfirmed")
    b.equal(row["id"] in ids(b, r), False, "a row for a client that vanished")
    unsent = b.post(f"rollouts/{r}/ack", call=row["id"]).code == "never_sent"
    return row["fate"], "unsent" if unsent else "sent", row["id"] in [each["id"] for each in named]


UNSENT, UNCONFIRMED = ("abandoned", "unsent", False), ("in_doubt", "sent", True)


@probe("a held call whose client went silent")
def silent(b):
    for seconds in (0, 2, 5):
        exchange = b.generating(r := b.fresh(), r)
        b.step(r, "prepare")
        b.release(r, held=1)
        exchange.go_silent()
        time.sleep(seconds)
        b.equal(b.step(r, "commit"), (200, "committed"), f"the commit, after {seconds} s")
        outcome, allowed = vanished(b, r), [UNSENT] if seconds else [UNSENT, UNCONFIRMED]
        b.equal(outcome in allowed or outcome, True, f"silent for {seconds} s")
        exchange.close(reset=True)
        b.tidy()


@probe("drain_s")
def drain(b):
    exchange = b.send("drain", ["drain wait=1.5"])
    until(lambda: b.model.seen("drain"), "the call at the model")
    b.step("drain", "prepare", drain_s=20)
    b.step("drain", "commit")
    b.equal(exchange.done().reply[0] in ids(b, "drain"), True, "a drained call")
    exchange = b.generating("drain", "drain2")
    b.equal(
        b.step("drain2", "prepare", drain_s=60, pause_limit_s=3)[0] in (200, 400, 409), True, "a long drain"
    )
    exchange.close()


@probe("doubt, ack, abandon, cancel and finish")
def rollouts(b):
    doubts = b.lost_with_worker("d-ack", "d-abandon", "d-cancel")
    refusal = b.post("checkpoints/d/prepare")
    b.equal(
        (refusal.status, refusal.json["reason"], set(refusal.json["doubted"])),
        (409, "in_doubt", set(doubts)),
        "doubt",
    )
    b.equal([b.post("rollouts/d-ack/ack", call=doubts["d-ack"]).status for _ in range(2)], [200] * 2, "ack")
    b.post("rollouts/d-abandon/abandon", request_id="one")
    b.equal(b.post("checkpoints/d/prepare", on_doubt="cancel").json["doubted"], ["d-cancel"], "on_doubt")
    b.equal(
        b.post("checkpoints/d/prepare", on_doubt="cancel").json["doubted"], ["d-cancel"], "on_doubt, repeated"
    )
    b.step("d", "commit")
    b.equal([b.fates(r) for r in doubts], [["delivered"], ["abandoned"], ["abandoned"]], "fates")
    b.equal([call in ids(b, "d") for call in doubts.values()], [True, False, False], "in the checkpoint")
    b.equal(b.send("d-cancel", ["x"]).done().status, 410, "a cancelled rollout's call")
    exchange = b.generating("d-abandon", "d-again")
    b.post("rollouts/d-abandon/abandon", request_id="one")
    b.equal(b.fates("d-abandon"), ["abandoned", "open"], "abandon, repeated")
    unsent = next(r["id"] for r in b.rows("rollouts/d-abandon/calls") if r["fate"] == "open")
    b.equal(b.post("rollouts/d-abandon/ack", call=unsent).code, "never_sent", "an ack of an unsent call")
    b.post("rollouts/d-abandon/abandon", request_id="two")
    b.equal(exchange.done(20).status, 410, "an abandoned call's connection")
    b.equal(
        b.post("rollouts/d-abandon/ack", call=doubts["d-ack"]).code, "unknown_call", "another rollout's call"
    )
    b.equal(b.post("rollouts/d-ack/finish", last_call="none").status, 404, "finish with an unknown call")
    last, _ = b.say("d-ack", ["goes on"])
    for _ in range(2):
        b.equal(b.post("rollouts/d-ack/finish", last_call=last).json["state"], "finished", "finish")
        b.equal(b.post("rollouts/d-cancel/cancel").json["state"], "cancelled", "cancel")
    b.equal(b.post("rollouts/d-cancel/finish").code, "rollout_ended", "finish after cancel")
    b.equal(b.post("rollouts/d-ack/cancel").json.get("state"), "finished", "cancel after finish")
    b.equal(b.send("d-ack", ["goes on"], RETRY).done().status, 410, "a finished rollout's retry")
    b.post("rollouts/unborn/cancel")
    b.equal(b.send("unborn", ["x"]).done().status, 410, "a first call that its cancel overtook")


@probe("samples, endings and weights", chat_only=False)
def training(b):
    def masked(rollout):
        samples = b.rows(f"rollouts/{rollout}/samples")
        return sorted(span["call"] for s in samples for span in s["spans"] if s["loss_mask"][span["start"]])

    lookalikes = [b.say("t", ["t"])[0] for _ in range(3)]
    b.equal(masked("t"), [], "unquoted repeats")
    name = b.checkpoint()
    frozen = b.rows(f"checkpoints/{name}/samples")
    for call in lookalikes[:2]:
        b.post("rollouts/t/ack", call=call)
    b.equal(masked("t"), sorted(lookalikes[:2]), "acked repeats")
    b.post("rollouts/t/finish", metadata={"reward": 1})
    b.equal(b.rows(f"checkpoints/{name}/samples") == frozen, True, "a checkpoint's samples stay")
    for value in METADATA:
        call, _ = b.say(r := b.fresh(), ["meta"])
        if b.post(f"rollouts/{r}/finish", last_call=call, metadata=value).status == 200:
            b.equal(b.post(f"rollouts/{r}/finish", metadata="second").code, "already_ended", "other metadata")
            b.equal(repr(b.rows(f"rollouts/{r}/samples")[0]["metadata"]), repr(value), "a sample's metadata")
    endings = [e["rollout"] for e in b.rows("endings")]
    b.equal((endings.count("t"), len(endings)), (1, len(set(endings))), "each ending once")
    for version, request, want in [(0, "a", "0"), ("é/2", "b", "é/2"), (0, "a", "é/2")]:
        b.equal(b.post("weights", version=version, request_id=request).json, {"version": want}, "weights")
        b.equal(b.row("w", b.say("w", ["w"])[0])["weight_version"], want, "a row's version")
    b.step(name, "restore")
    b.equal((b.get("weights").json, masked("t")), ({"version": None}, []), "after a restore")
    b.equal(b.get("endings?cursor=x").code, "invalid_cursor", "a bad cursor")


@probe("two trainers, late copies and refused attempts")
def attempts(b):
    first = b.post("checkpoints/two/prepare", request_id="a").json
    b.equal(b.step("two", "prepare", request_id="b"), (409, "busy"), "another trainer")
    b.equal(b.post("checkpoints/two/prepare").json, first, "a prepare with no id joins")
    b.step("two", "abort")
    b.equal(b.step("two", "prepare", request_id="a"), (409, "aborted"), "a late copy")
    b.equal(b.get("status").json["pause"], None, "the gate after a late copy")
    b.checkpoint()
    b.equal(b.step("two", "prepare", request_id="a"), (409, "aborted"), "a late copy, after another name")
    b.equal(b.step("two", "prepare", request_id="c"), (200, "prepared"), "the next attempt")
    b.equal(b.step("two", "prepare", request_id="a")[0], 409, "a late copy, in the next attempt")
    b.equal(b.step("two", "abort"), (200, "aborted"), "the next attempt's end")
    b.equal(b.step("two", "prepare", request_id="c"), (409, "aborted"), "a late copy of the next attempt")
    b.equal(b.step("two", "prepare", request_id="a"), (409, "request_spent"), "a late copy of the first")
    b.equal(b.get("status").json["pause"], None, "the gate after that")
    b.tidy()
    b.step("slow", "prepare", pause_limit_s=1)
    b.say("slow-trainer", ["slow-trainer"])
    b.equal(b.step("slow", "commit"), (409, "pause_limit"), "a late commit")
    b.equal(b.step("slow", "abort"), (200, "pause_limit"), "abort of a refused attempt")
    exchange = b.generating(r := b.fresh(), r)
    answer = b.post(f"checkpoints/{r}/prepare", drain_s=10, pause_limit_s=3)
    b.equal(answer.status == 200 or b"drain_s" in answer.body or answer.json, True, "drain_s is named")
    exchange.close()


@probe("a doubt that the trainer gave up can still be delivered")
def given_up(b):
    for verb in ("abandon", "cancel"):
        _, call = b.in_doubt(r := b.fresh())
        b.post(f"rollouts/{r}/{verb}")
        earlier = b.checkpoint()
        b.equal(b.fates(r), ["abandoned"], f"after {verb}")
        b.post(f"rollouts/{r}/ack", call=call)
        b.equal([call in ids(b, name) for name in (earlier, b.checkpoint())], [False, True], f"{verb}, ack")


@probe("on_doubt=cancel, with a held call whose client vanishes just before the commit")
def last_second(b):
    exchange = b.generating(r := b.fresh(), r)
    b.step(r, "prepare", on_doubt="cancel")
    b.release(r, held=1)
    exchange.go_silent()
    b.equal(b.step(r, "commit"), (200, "committed"), "the checkpoint goes ahead")
    b.equal((outcome := vanished(b, r)) in (UNSENT, UNCONFIRMED) or outcome, True, "the call")
    b.equal(b.send(r, [b.fresh()]).done().status, 200, "its rollout, which is not cancelled")
    exchange.close(reset=True)


@probe("a retry that was overtaken leaves the later one alone")
def overtaken(b):
    later = b.generating(r := b.fresh(), r, headers={"x-stainless-retry-count": 2})
    earlier = b.send(r, [f"{r} hold "], RETRY).done(10)
    b.release(r)
    b.equal((earlier.status, earlier.code, later.done().status), (503, "overtaken", 200), "both answers")
