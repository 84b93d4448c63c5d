"""The samples of many rollouts in one request, and the follower that reads them so."""

import json
import socket
import time
from signal import SIGKILL

from rollbook import Rollbook
from tests.independent.cluster import send_signal
from tests.independent.probe import probe
from tests.independent.wire import Exchange


def batch(b, names, more=""):
    """(its samples, what its last line says of each rollout)"""
    answer = b.cluster.ask("GET", f"/v1/samples?rollouts={','.join(names)}{more}", listing=True)
    return answer.lines, json.loads(answer.body.splitlines()[-1]).get("rollouts", [])


def alone(b, names):
    return [sample for name in names for sample in b.rows(f"rollouts/{name}/samples")]


def ended(b, count):
    names = [b.fresh() for _ in range(count)]
    for number, name in enumerate(names):
        call, text = b.say(name, [name])
        if number % 7 == 0:
            b.say(name, [name, text, "left"])
            call, _ = b.say(name, [name, text, "right"])
        b.post(f"rollouts/{name}/finish", last_call=call, metadata={"number": number})
    return names


@probe("batches: the samples of up to 100 rollouts", chat_only=False)
def samples(b):
    names = ended(b, 95)[::-1]
    live, cancelled, deleted, empty, odd = (*(b.fresh() for _ in range(4)), "A.b_c:d-batch")
    spare, _ = b.say(live, ["again"])
    for name in (live, cancelled, deleted, odd):
        b.post(f"rollouts/{name}/ack", call=b.say(name, ["again"])[0])
    for name in (cancelled, deleted, empty):
        b.post(f"rollouts/{name}/cancel")
    b.equal(b.cluster.ask("DELETE", f"/v1/rollouts/{deleted}").status, 200, "a deletion")
    names[40:40] = [live, cancelled, deleted, empty, odd]
    found, covered = batch(b, names)
    b.equal(found, alone(b, [name for name in names if name != deleted]), "the samples, in order")
    b.equal([each["rollout"] for each in covered], names, "the rollouts covered")
    b.equal(
        [each["state"] for each in covered[39:45]],
        ["finished", "live", "cancelled", "deleted", "cancelled", "live"],
        "their states",
    )
    b.equal(covered[0]["metadata"], {"number": 94}, "metadata")
    left_out = covered[40]["left_out"]
    b.equal(
        (len(left_out), spare in str(left_out), "superseded" in str(left_out)), (1, True, True), "left_out"
    )
    for query in (",".join([*names, "one-more"]), "a,-b", "a%20b"):
        b.equal(b.get(f"samples?rollouts={query}").status, 400, f"rollouts={query[-20:]}")
    longest = [f"{number:x>200}" for number in range(100)]
    b.equal([each["rollout"] for each in batch(b, longest)[1]], longest, "100 ids of 200 characters")

    timeline, name = b.get("status").json["timeline"], b.checkpoint()
    b.post(f"rollouts/{live}/finish")
    b.step(name, "restore")
    stale = b.get(f"samples?rollouts={live}&timeline={timeline}")
    b.equal((stale.status, stale.code), (410, "timeline_ended"), "an earlier timeline")
    b.equal(batch(b, names, f"&timeline={timeline + 1}"), (found, covered), "after a restore")


@probe("batches: a request stops after the rollout that takes it to 1,048,576 tokens", chat_only=False)
def tokens(b):
    names = [b.fresh() for _ in range(5)]
    for name in names:
        call, _ = b.say(name, [f"{name} padded" + " w" * 400_000])
        b.post(f"rollouts/{name}/ack", call=call)
    found, covered = batch(b, names)
    b.equal([each["rollout"] for each in covered], names[:3], "the rollouts covered")
    b.equal(found + batch(b, names[3:])[0] == alone(b, names), True, "the two requests together")


@probe("batches: a follower gets each ending once, though its worker dies", chat_only=False)
def following(b):
    book, cursor = Rollbook(b.cluster.urls, b.cluster.token), None
    for each in book.follow(wait=False):
        cursor = each.cursor
    names, seen = ended(b, 80), []
    for each in book.follow(cursor, wait=False):
        seen.append(each)
        if len(seen) == 10:
            send_signal(b.cluster.health(b.cluster.urls[0]).json["pid"], SIGKILL)
    b.cluster.await_health()
    b.equal(sorted(each.rollout for each in seen), sorted(names), "the endings")
    for each in seen:
        want = [(s["calls"], s["token_ids"], s["loss_mask"]) for s in alone(b, [each.rollout])]
        have = [(list(s.calls), list(s.token_ids), list(s.loss_mask)) for s in each.samples]
        b.equal((have, each.metadata), (want, {"number": names.index(each.rollout)}), each.rollout)
    for stop in (0, 30, 31, 32, 79):
        rest = [each.rollout for each in book.follow(seen[stop].cursor, wait=False)]
        b.equal(sorted(rest), sorted(each.rollout for each in seen[stop + 1 :]), f"from cursor {stop}")


@probe("batches: readers that stall on large endings get each once, and no other rank's", chat_only=False)
def stalled_readers(b):
    def ask(rank, cursor):
        path = f"/v1/endings?part={rank}/2&cursor={cursor}"
        (sock := socket.socket()).setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        sock.connect(("127.0.0.1", int(b.cluster.urls[rank].rsplit(":", 1)[1])))
        return Exchange(b.cluster.urls[rank], "GET", path, b.cluster.token, sock=sock)

    def read_on(rank, page):
        """(its rollouts, the last cursor, the length of the first page)"""
        rollouts, first = [], page.done().body.count(b"\n") - 1
        while True:
            *lines, end = map(json.loads, page.done().body.splitlines())
            rollouts += [line["rollout"] for line in lines]
            if not end["more"]:
                return rollouts, end["cursor"], first
            page = ask(rank, end["cursor"])

    cursors, names = [read_on(rank, ask(rank, ""))[1] for rank in range(2)], [b.fresh() for _ in range(80)]
    for name in names:
        b.post(f"rollouts/{name}/finish", last_call=b.say(name, [name])[0], metadata={"x": "x" * 900_000})
    prompt = [read_on(rank, ask(rank, cursors[rank])) for rank in range(2)]
    b.equal(sorted(prompt[0][0] + prompt[1][0]), sorted(names), "the two ranks' endings")
    stalled = [ask(rank, cursors[rank]) for rank in range(2)]
    time.sleep(6)
    for rank, page in enumerate(stalled):
        rollouts, cursor, first = read_on(rank, page)
        print(f"{'':9}the page of rank {rank} had {first} endings, and a prompt reader's {prompt[rank][2]}")
        b.equal(sorted(rollouts), sorted(prompt[rank][0]), f"the endings of rank {rank}, which stalled")
        b.equal(read_on(rank, ask(rank, cursor))[0], [], "endings after its last cursor")
    b.post("rollouts/delete", rollouts=names)


@probe("batches: signs of progress change nothing that a reading gives", chat_only=False)
def long_sample(b):
    name, turns, calls = b.fresh(), [], []
    for number in range(40):
        turns.append(f"{name}-{number} padded " + "w" * 100_000)
        call, text = b.say(name, turns)
        turns.append(text)
        calls.append(call)
    b.post(f"rollouts/{name}/finish", last_call=call)
    path, header = f"/v1/rollouts/{name}/samples", {"Rollbook-Progress": 0}
    lines = Exchange(b.cluster.urls[0], "GET", path, b.cluster.token, headers=header).done().body.splitlines()
    b.equal(lines.count(b"") >= len(calls), True, "an empty line for each call")
    b.equal([json.loads(line) for line in lines if line][:-1] == alone(b, [name]), True, "its other lines")
    samples = Rollbook(b.cluster.urls, b.cluster.token).samples(name)
    b.equal([call for sample in samples for call in sample.calls], calls, "the Python client's calls")
    b.cluster.ask("DELETE", f"/v1/rollouts/{name}")
