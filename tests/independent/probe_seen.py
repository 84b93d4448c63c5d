"""The sixth promise with harnesses that prune or compact, older snapshots, and unconfirmed replies."""

import time

from tests.independent.cluster import until
from tests.independent.probe import probe
from tests.independent.probe_archives import transfer
from tests.independent.probe_overtaking import trained
from tests.independent.probe_retention import restart
from tests.independent.wire import Exchange, request_body

IDLE_S = 135  # A shard keeps an idle rollout in memory for two minutes.


def listed(b, name, path, rollout):
    return [line["id"] for line in b.rows(f"checkpoints/{name}/{path}") if line["rollout"] == rollout]


def go_back(b):
    b.equal(b.step(name := b.checkpoint(), "restore")[0], 200, "restore")
    return name


def finish(b, rollout, last_call, **word):
    b.equal(b.post(f"rollouts/{rollout}/finish", last_call=last_call, **word).status, 200, "finish")
    return sorted(trained(b, rollout))


def pruned(turns):
    """As a harness sends them that shows only the last tool's output."""
    return [turn if n % 2 or n in (0, len(turns) - 1) else "omitted" for n, turn in enumerate(turns)]


def clocked(turns):
    """As a harness sends them whose first turn tells the time."""
    return [f"{turns[0]} at {len(turns)}", *turns[1:]]


def episode(b, rollout, shape, length):
    turns, calls = [], []
    for _ in range(length):
        call, text = b.say(rollout, shape(turns := [*turns, f"{b.fresh()} rare"]))
        turns.append(text)
        calls.append(call)
    return turns, calls


@probe("seen: a harness that rewrites its history keeps what it read through a restore, and no more")
def rewriting(b):
    for shape in (list, pruned, clocked):
        for frozen in (False, True):
            turns, read = episode(b, r := b.fresh(), shape, 6)
            unread = [b.say(r, shape([*turns, f"{b.fresh()} rare"]))[0]] if frozen else []
            go_back(b)
            read.append(b.say(r, shape([*turns, b.fresh()]))[0])
            found = finish(b, r, read[-1])
            b.equal(
                [n for n, call in enumerate(read) if call not in found], [], f"{shape.__name__}: turns lost"
            )
            b.equal(set(found) & set(unread), set(), f"{shape.__name__}: an unread reply is trained on")


@probe("seen: a memory image that compacts at once keeps its earlier thread only with `one_agent`")
def compaction(b):
    for one_agent in (False, True):
        turns, read = episode(b, r := b.fresh(), list, 2)
        b.say(r, [*turns, "unread rare"])
        go_back(b)
        last, _ = b.say(r, [b.fresh()])
        b.equal(finish(b, r, last, one_agent=one_agent), sorted([*read * one_agent, last]), f"{one_agent=}")


@probe("seen: `unproven=train` adds no superseded reply, none after the last call, and none after a restore")
def at_own_risk(b):
    def risked(rollout):
        samples = b.rows(f"rollouts/{rollout}/samples?unproven=train")
        return {span["call"]: span["proof"] for s in samples for span in s["spans"] if span["trained"]}

    prefix = f"/t/{b.get('timeline').json['timeline']}"
    title, _ = b.say(r := b.fresh(), ["title"], prefix=prefix)
    _, (first, text) = (b.say(r, [r], prefix=prefix) for _ in range(2))
    last, _ = b.say(r, [r, text, "on"], prefix=prefix)
    unread, _ = b.say(r, ["unread"], prefix=prefix)
    b.equal(risked(r), dict.fromkeys([title, last, unread], "socket") | {first: "quoted"}, "live")
    name = b.checkpoint()
    finish(b, r, last)
    b.equal(risked(r), {title: "socket", first: "quoted", last: "acked"}, "finished")
    b.step(name, "restore")
    finish(b, r, last)
    b.equal(risked(r), {first: "quoted", last: "acked"}, "restored")


@probe("seen: an older snapshot's agent repeats a request that had two replies")
def older_lookalike(b):
    for equal_requests in (1, 2):
        r = b.fresh()
        *_, (old, text) = (b.say(r, [r]) for _ in range(equal_requests))
        lost = [old, b.say(r, [r, text, b.fresh()])[0]]
        go_back(b)
        first, text = b.say(r, [r])
        second, _ = b.say(r, [r, text, b.fresh()])
        found = finish(b, r, second)
        b.equal({first, second} <= set(found), True, "its own calls")
        b.equal([call in found for call in lost], [False] * 2, f"{equal_requests} replies: the lost branch")


@probe("seen: an owed reply that is read and reset is unconfirmed in the next checkpoint")
def owed_and_reset(b):
    for reset in (True, False):
        exchange = b.generating(r := b.fresh(), r)
        b.step(r, "prepare")
        b.release(r, held=1)
        b.step(r, "commit")
        call, text = exchange.done().reply
        b.step(r, "restore")
        b.step(r + "-gate", "prepare")
        replay = b.send(r, [f"{r} hold "])
        replay.lose_data()
        b.step(r + "-gate", "abort")
        until(lambda x=replay: x.dropped, "the replay on its way", 20)
        if reset:
            replay.close(reset=True)
        b.get(f"rollouts/{r}/samples")
        name = go_back(b)
        replay.close(reset=True)
        b.equal(listed(b, name, "unconfirmed", r), [call], f"reset={reset}: unconfirmed")
        answer = b.send(r, [f"{r} hold ", text, "on"]).done()
        b.equal((answer.status, answer.code), (200, None), f"reset={reset}: the agent that has it goes on")


@probe("seen: on_doubt=keep, through a later checkpoint and an archive into a new cluster")
def kept_doubts(b):
    doubts = b.lost_with_worker(*(f"k-{verb}" for verb in ("quote", "ack", "repeat", "abandon", "cancel")))
    turns = {r: b.get(f"calls/{call}?include=messages").json for r, call in doubts.items()}
    turns = {r: [told["request"]["messages"][0]["content"]] for r, told in turns.items()}
    text = b.model.seen(turns["k-quote"][0].split()[0])[0]["text"]
    b.equal(b.step("kept", "prepare"), (409, "in_doubt"), "by default")
    b.equal(set(b.post("checkpoints/kept/prepare", on_doubt="keep").json["doubted"]), set(doubts), "doubted")
    b.equal(b.step("kept", "commit"), (200, "committed"), "commit")
    b.step("kept", "restore")
    name, archive = b.checkpoint(), b.cluster.folder / "kept-doubts"
    b.equal(transfer(b, name, "save", archive), (200, None), "save")
    b.cluster.replace(b.cluster.size)
    b.equal((transfer(b, name, "load", archive), b.step(name, "restore")[0]), ((200, None), 200), "load")
    for r, call in doubts.items():
        b.equal((listed(b, name, "unconfirmed", r), b.fates(r), trained(b, r)), ([call], [], []), r)
    child, _ = b.say("k-quote", [*turns["k-quote"], text, "on"])
    b.equal(finish(b, "k-quote", child), sorted([doubts["k-quote"], child]), "quoted")
    b.post("rollouts/k-ack/ack", call=doubts["k-ack"])
    b.equal(trained(b, "k-ack"), [doubts["k-ack"]], "acked")
    again, _ = b.say("k-repeat", turns["k-repeat"])
    b.equal((again != doubts["k-repeat"], finish(b, "k-repeat", again)), (True, [again]), "an equal request")
    for verb in ("abandon", "cancel"):
        b.post(f"rollouts/k-{verb}/{verb}")
    name = b.checkpoint()
    b.equal([listed(b, name, "unconfirmed", r) for r in doubts], [[]] * 5, "all are settled")


@probe("seen: `without`, and rollouts with no call, through a second restore")
def without(b):
    first = {r: b.generating(r, r) for r in ("w-callless", "w-callless-without", "w-held")}
    calls = {r: b.say(r, [r])[0] for r in ("w-live", "w-done", "w-late")}
    b.post("rollouts/w-done/finish", last_call=calls["w-done"], metadata=1)
    b.step("w", "prepare")
    b.release("w-held", held=1)
    b.post("rollouts/w-late/finish", last_call=calls["w-late"], metadata=2)
    lacking = ["w-callless-without", "w-held", "w-live", "w-done", "w-late", "w-unborn"]
    b.equal([b.step("w", "commit", without=lacking) for _ in range(2)], [(200, "committed")] * 2, "commit")
    b.equal(bool(first["w-held"].done().reply), True, "a held reply of a rollout with no snapshot")
    b.equal(b.send("w-live", ["goes on"]).done().status, 200, "the live run")

    def resumed(name):
        lines = b.rows(f"checkpoints/{name}/rollouts")
        return {e["rollout"]: e["last_call"] for e in lines if e["rollout"].startswith("w-")}

    b.equal(resumed("w"), {"w-callless": None}, "to resume")
    b.equal("w-live" in resumed(b.checkpoint()), True, "in the live run's next checkpoint")
    b.step("w", "restore")
    for again in (False, True):
        b.equal(resumed(go_back(b) if again else "w"), {"w-callless": None}, "to resume, later")
        ended = [(e["rollout"], e["state"]) for e in b.rows("endings") if e["rollout"].startswith("w-")]
        want = [(r, "finished" if r == "w-done" else "cancelled") for r in lacking]
        b.equal(sorted(ended), sorted(want), "the feed of endings")
        b.equal({b.send(r, ["more"]).done().status for r in lacking}, {410}, "their calls")
        b.equal([trained(b, r) for r in ("w-held", "w-live", "w-late")], [[]] * 3, "their samples")
    for exchange in first.values():
        exchange.close()


@probe("idle: rollouts with no row stay listed, and evidence stays, once a shard has put them away")
def idle(b):
    held, generating = b.generating("i-owed", "i-owed"), b.generating("i-callless", "i-callless")
    b.send("i-failed", ["i-failed status=400"]).done()
    _, unconfirmed = b.in_doubt("i-unconfirmed")
    turns, read = episode(b, "i-behind", list, 2)
    b.say("i-behind", [*turns, "unread"])
    b.step("i", "prepare")
    b.release("i-owed", held=1)
    b.step("i", "commit")
    held.done()
    generating.close()
    b.step("i", "restore")
    read.append(b.say("i-behind", [*turns, "again"])[0])
    b.post("rollouts/i-behind/ack", call=read[-1])
    b.send("i-new", ["i-new status=400"]).done()
    want = dict.fromkeys(["i-owed", "i-callless", "i-failed", "i-unconfirmed", "i-new"]) | {
        "i-behind": read[-1]
    }

    def look(when):
        lines = b.rows(f"checkpoints/{(name := b.checkpoint())}/rollouts")
        found = {e["rollout"]: e["last_call"] for e in lines if e["rollout"].startswith("i-")}
        b.equal(found, want, f"to resume, {when}")
        b.equal(listed(b, name, "unconfirmed", "i-unconfirmed"), [unconfirmed], f"unconfirmed, {when}")
        samples = b.rows(f"checkpoints/{name}/samples")
        b.equal([s["calls"] for s in samples if s["rollout"] == "i-behind"], [read], f"samples, {when}")
        return name

    look("at once")
    time.sleep(IDLE_S)
    look("once they are idle")
    b.post("checkpoints/delete", keep_last=1)
    restart(b)
    name, archive = look("after a restart"), b.cluster.folder / "idle"
    transfer(b, name, "save", archive)
    b.step(name, "restore")
    look("after a restore")
    b.cluster.replace(b.cluster.size)
    transfer(b, name, "load", archive)
    b.step(name, "restore")
    look("in a new cluster")


@probe("seen: a copy under another key is not trained on what its original does afterwards")
def copied(b):
    def say(rollout, turns, head):
        call, text = b.cluster.call(rollout, request_body("chat", turns), head=head).done().reply
        b.settled(rollout, call)
        return call, [*turns, text, f"{b.fresh()} rare"]

    begun = {goes_on: (r := b.fresh(), *episode(b, r, list, 1)) for goes_on in (True, False)}
    go_back(b)
    want = {}
    for goes_on, (r, turns, read) in begun.items():
        original, copy = b.cluster.new_head(), b.cluster.new_head()
        shared, turns = say(r, [*turns, f"{b.fresh()} rare"], original)
        say(r, say(r, [f"{b.fresh()} rare"], original)[1], original)
        last, _ = say(r, turns if goes_on else [b.fresh()], copy)
        want[r] = sorted([*read, shared, last])
        b.equal(finish(b, r, last, used=[shared] * (not goes_on)), want[r], f"{goes_on=}")
    go_back(b)
    b.equal({r: sorted(trained(b, r)) for r in want}, want, "after another restore")


@probe(
    "seen: a held reply whose packets are lost for 5 s is a row, and one that never arrives is unconfirmed"
)
def lossy(b):
    calls = {(r := b.fresh()): b.generating(r, r) for _ in range(2)}
    (back, gone), name = calls, b.fresh()
    b.equal(b.step(name, "prepare"), (200, "prepared"), "prepare")
    for held, (r, exchange) in enumerate(calls.items(), 1):
        exchange.lose_data()
        b.release(r, held)
    commit = Exchange(
        b.cluster.urls[0], "POST", b.cluster.for_now(f"/v1/checkpoints/{name}/commit"), b.cluster.token
    )
    until(lambda: calls[back].dropped, "the reply on its way", 20)
    b.equal(b.send(other := b.fresh(), [other]).done(5).status, 200, "another call while the commit waits")
    b.equal(commit.wait(commit.sent + 5 - time.time()), False, "the commit did not wait")
    calls[back].come_back()
    call, _ = calls[back].done().reply
    b.equal(commit.done().json.get("state"), "committed", "commit")
    calls[gone].close(reset=True)
    b.equal([listed(b, name, "calls", r) for r in calls], [[call], []], "rows")
    b.equal([len(listed(b, name, "unconfirmed", r)) for r in calls], [0, 1], "unconfirmed")
