"""Requests in pieces, which new workers find in the ledger: each is rebuilt as its client wrote it."""

import json
from hashlib import sha256

from rollbook.relay.pieces import cut
from tests.independent.model import noise
from tests.independent.probe import probe
from tests.independent.wire import request_body

TURN_BYTES = 100_000


def in_pieces(b, rollout, turns):
    """Names every piece, and sends those that are asked for. Gives the answer and the share that was sent."""
    whole, url = json.dumps(request_body("chat", turns)).encode(), b.cluster.urls[len(rollout) % 2]
    pieces = list(map(bytes, cut(whole)))
    names = len(pieces).to_bytes(4, "big") + b"".join(sha256(piece).digest()[:16] for piece in pieces)
    headers = {"Content-Encoding": "rollbook-pieces", "Idempotency-Key": b.fresh()}
    answer, asked = b.cluster.call(rollout, names, headers=headers, url=url).done(), []
    if answer.status == 412:
        asked = [pieces[at] for at in answer.json["missing"]]
        body = names + b"".join(len(piece).to_bytes(4, "big") + piece for piece in asked)
        answer = b.cluster.call(rollout, body, headers=headers, url=url).done()
    return answer, sum(map(len, asked)) / len(whole)


def turn(b, *history):
    return [*history, f"{(tag := b.fresh())} {noise(tag, TURN_BYTES)}"]


def goes_on(b, rollout, turns, parent):
    answer, share = in_pieces(b, rollout, turns)
    call, text = answer.reply
    request, _ = b.model.requests[turns[-1].split()[0]]
    b.equal([m["content"] for m in request["messages"]] == turns, True, "what the model was sent")
    b.settled(rollout, call)
    b.equal(b.row(rollout, call)["parent"]["id"], parent, "its link")
    return call, [*turns, text], share


@probe("histories: after a restore into new workers, a rollout gets its own history and no other")
def restored(b):
    cluster, kept, discarded = b.cluster, {}, {}
    for rollout in [b.fresh() for _ in range(6)]:
        call, turns = None, []
        for _ in range(3):
            call, turns, _ = goes_on(b, rollout, turn(b, *turns), call)
        kept[rollout] = call, turns
    name, archive = b.checkpoint(), str(cluster.folder / b.fresh())
    b.post(f"checkpoints/{name}/save", to=archive)
    for new_cluster in (False, True):
        for rollout, (call, turns) in kept.items():
            discarded[rollout] = goes_on(b, rollout, turn(b, *turns), call)[1]
        if new_cluster:
            cluster.replace(cluster.size)
            b.post(f"checkpoints/{name}/load", **{"from": archive})
        else:
            cluster.stop()
            cluster.start()
        b.equal(b.step(name, "restore")[0], 200, "the restore")
        for rollout, (call, turns) in kept.items():
            _, _, share = goes_on(b, rollout, [*turns, b.fresh()], call)
            b.equal(share < 0.1, True, f"it sent {share:.0%} of its own history")
            answer, share = in_pieces(b, rollout, [*discarded[rollout], b.fresh()])
            b.equal(share > 0.2, True, f"it sent {share:.0%} of a history whose last quarter was discarded")
            if new_cluster:  # It has never heard of that reply.
                b.equal(b.row(rollout, answer.reply[0])["parent"]["link"], "unresolved", "its link")
            else:
                b.equal(answer.code, "discarded_history", "a discarded history")
            _, _, share = goes_on(b, b.fresh(), [*turns, b.fresh()], None)
            b.equal(share > 0.99, True, f"it sent {share:.0%} of another rollout's history")


def swapped(text, at, size):
    return text[:at] + text[at + size : at + 2 * size] + text[at : at + size] + text[at + 2 * size :]


@probe("histories: a worker that knows a long history notices any small change to it")
def edited(b):
    def send(rollout, turns, pieces):
        if pieces:
            return in_pieces(b, rollout, turns)[0].reply
        return b.send(rollout, turns, url=b.cluster.urls[0]).done().reply

    edits = [(at, size) for size in (1, 4, 8, 32, 8192) for at in (100, 8150, 40_000, 80_000)]
    for number, (at, size) in enumerate(edits):
        rollout, pieces, turns = b.fresh(), number % 3 == 0, []
        for _ in range(2):
            call, text = send(rollout, turns := turn(b, *turns), pieces)
            turns.append(text)
        changed, which = [*turns, b.fresh()], 2 * (number % 2)
        changed[which] = swapped(turns[which], at, size)
        for history, linked in (changed, changed[:-1] == turns), ([*turns, b.fresh()], True):
            row = b.row(rollout, send(rollout, history, pieces)[0])
            what = f"{size} bytes at {at} of message {which}, {'kept' if linked else 'swapped'}"
            b.equal(row["parent"]["id"], call if linked else None, f"the parent, with {what}")
            sent = [message["content"] for message in b.model.requests[history[-1]][0]["messages"]]
            b.equal(sent == history, True, f"what the model was sent, with {what}")
