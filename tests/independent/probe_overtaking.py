"""Requests that arrive after their own retries, and keys and counts that are used again."""

import itertools
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from tests.independent.cluster import until
from tests.independent.probe import probe
from tests.independent.probe_control import ids
from tests.independent.wire import PATHS, request_body

OVERTAKEN = (503, "overtaken", True)


def marks(count, key=None):
    return {"x-stainless-retry-count": count} | ({"Idempotency-Key": key} if key else {})


def verdict(exchange):
    return exchange.done(20).status, exchange.code, "retry-after" in exchange.headers


def trained(b, rollout):
    return [
        span["call"] for s in b.rows(f"rollouts/{rollout}/samples") for span in s["spans"] if span["trained"]
    ]


def slow_upload(b, rollout, turns, headers, dialect="chat", url=None):
    """Sends all but the last byte, and gives a function that sends that."""
    body = json.dumps(request_body(dialect, turns)).encode()
    exchange = b.cluster.call(rollout, body[:-1], dialect, headers | {"Content-Length": len(body)}, url)

    def finish():
        exchange.sock.sendall(body[-1:])
        return exchange

    return finish


@probe("overtaking: a slow upload never ends its retry, or adds a row once its client has gone on")
def slow_uploads(b):
    pairs, near = [(marks(0, "k"), marks(1, "k")), (marks(1), marks(2))], b.cluster.urls[0]
    for (first, again), url, dialect in itertools.product(pairs, (near, b.cluster.urls[-1]), PATHS):
        r, what = b.fresh(), f"{first} in {dialect}"
        turns = [f"{r} hold "]
        late = [slow_upload(b, r, turns, first, dialect, near) for _ in range(5)]
        retry = b.generating(r, r, headers=again, dialect=dialect, url=url)
        b.equal(verdict(late.pop()()), OVERTAKEN, f"{what}, while the retry generates")
        b.step(r, "prepare")
        b.release(r, held=1)
        b.equal(verdict(late.pop()()), OVERTAKEN, f"{what}, while the retry is held")
        b.equal(b.step(r, "commit"), (200, "committed"), "commit")
        call, text = retry.done().reply
        b.equal(ids(b, r).get(call), "held", f"{what}: the retry's row")
        spare = late.pop()()
        if "Idempotency-Key" in first:
            b.equal(spare.done().reply, (call, text), f"{what}, once the retry is delivered")
        else:
            b.equal(verdict(spare), OVERTAKEN, f"{what}, once the retry is delivered")
        child, _ = b.say(r, [*turns, text, "on"], dialect=dialect)
        b.post(f"rollouts/{r}/ack", call=child)
        b.equal(trained(b, r), [call, child], f"{what}: the samples")
        b.equal(verdict(late.pop()()), OVERTAKEN, f"{what}, once it has a child, after a replay")
        b.checkpoint()
        b.equal(verdict(late.pop()()), OVERTAKEN, f"{what}, an epoch later")
        b.equal(
            (b.fates(r), len(b.model.seen(r))),
            (["delivered"] * 2, 1),
            f"{what}: rows and generations",
        )
        b.equal(b.row(r, child)["parent"]["id"], call, f"{what}: the link")


@probe("overtaking: a first try that comes late is a second sample only if it states no count")
def second_sample(b):
    for options in ("", "lookalike"):
        r = b.fresh()
        turns = [f"{r} hold {options}"]
        early, counted, late = (slow_upload(b, r, turns, each) for each in (marks(0), marks(0), {}))
        retry = b.generating(r, r, options, headers=marks(1))
        b.equal(verdict(early()), OVERTAKEN, "count 0, while the retry generates")
        uncounted = b.generating(r, r, options)
        uncounted.close()
        b.await_fates(r, "open", "abandoned")
        b.release(r)
        call, text = retry.done().reply
        b.settled(r, call)
        b.equal(verdict(counted()), OVERTAKEN, "count 0, once the retry is delivered")
        spare, _ = late().done().reply
        b.equal(trained(b, r), [], "a count proves nothing")
        b.equal({call, spare} <= ids(b, b.checkpoint()).keys() and call != spare, True, "two rows")
        child, _ = b.say(r, [*turns, text, "on"])
        parent = b.row(r, child)["parent"]
        b.equal(parent["id"] or parent["reason"], "ambiguous" if options else call, "the next link")
        b.post(f"rollouts/{r}/finish", last_call=child)
        want = [child] if options else [call, child]
        b.equal([s["calls"] for s in b.rows(f"rollouts/{r}/samples")], [want], "the samples")


@probe("overtaking: counts, through a loop that reuses a key, a restart and a restore")
def counts(b):
    old = b.generating(r := b.fresh(), r, headers=marks(2, "k"))
    turns = [f"{r} hold "]
    b.equal([verdict(b.send(r, turns, marks(n, "k"))) for n in (0, 1)], [OVERTAKEN] * 2, "lower counts")
    new = b.generating(r, r, headers=marks(2, "k"))
    b.equal(verdict(old)[:2], (503, "call_replaced"), "once the count has caught up")
    new.close()
    b.await_fates(r, "abandoned", "abandoned")
    b.release(r)
    b.equal(b.send(r, turns, marks(0, "k")).done().status, 200, "count 0 once nobody waits")

    call, text = b.say(r := b.fresh(), [r], marks(2, "k"))
    b.say(r, [r, text, "on"])
    name = b.checkpoint()
    b.cluster.stop()
    b.cluster.start()
    b.equal(verdict(b.send(r, [r], marks(0, "k"))), OVERTAKEN, "after every host was killed")
    b.step(name, "restore")
    b.equal(b.say(r, [r], marks(0, "k")), (call, text), "a restore forgets the counts, and keeps the key")


@probe("overtaking: a retry ends its own earlier try and no other")
def own_try(b):
    first = b.generating(r := b.fresh(), r, headers=marks(1))
    sample = b.generating(r, r)
    second = b.generating(r, r, headers=marks(2))
    b.release(r)
    b.equal([x.done().status for x in (first, sample, second)], [503, 200, 200], "beside a later sample")

    turns, call = b.in_doubt(r := b.fresh(), headers={"Idempotency-Key": "k"})
    b.equal(b.say(r, turns)[0], call, "a replay to a request without the key")
    b.equal(b.say(r, turns, {"Idempotency-Key": "k"})[0] == call, False, "the key, after that replay")

    call, _ = b.say(r := b.fresh(), [r], {"Idempotency-Key": "k"})
    b.step(r, "prepare")
    other = b.send(r, [r], marks(1))
    time.sleep(1)  # A replay that waits has no row to watch for.
    keyed = b.send(r, [r], {"Idempotency-Key": "k"})
    b.equal(other.wait(1), False, "another client's replay, when the key comes again")
    b.step(r, "commit")
    b.equal([x.done().status for x in (other, keyed)], [200, 200], "both clients")


@probe("overtaking: which earlier call a keyless retry takes")
def keyless(b):
    both = [b.generating(r := b.fresh(), r, headers=marks(1)), b.generating(r, r, headers=marks(1))]
    b.release(r)
    b.equal(len({x.done().reply for x in both} - {None}), 2, "equal counts are two samples")

    tries = [b.generating(r := b.fresh(), r, headers=marks(1)), b.generating(r, r)]
    tries.append(b.generating(r, r, headers=marks(2)))
    b.equal(verdict(tries[0]), (503, "call_replaced", True), "exactly one lower, before the latest")
    tries.append(b.generating(r, r, headers=marks(2)))
    b.equal(verdict(tries[1]), (503, "call_replaced", True), "any lower, when none is one lower")
    b.release(r)
    b.equal(len({x.done().reply for x in tries[2:]} - {None}), 2, "both retries")

    stale = b.generating(r := b.fresh(), r, headers=marks(0))
    stale.close()
    b.await_fates(r, "abandoned")
    tries = [b.generating(r, r, headers=marks(count)) for count in (1, 2)]
    b.equal(verdict(tries[0])[1], "call_replaced", "an old abandoned lookalike absorbs no second retry")
    b.release(r)
    b.equal(tries[1].done().status, 200, "the last retry")

    turns, call = b.in_doubt(r := b.fresh(), headers=marks(5))
    b.equal(verdict(b.send(r, turns, marks(1))), OVERTAKEN, "a late try does not settle a doubt")
    b.equal(b.say(r, turns, marks(5))[0], call, "a call in doubt matches at its own count")


@probe("overtaking: best-of-8 gets 8 replies, whichever tries fail, if none has been answered yet")
def best_of(b):
    def client(r, draw):
        for count in range(3):
            time.sleep(draw.uniform(0, 0.08))
            exchange = b.send(r, [f"{r} hold"], marks(count))
            if count == 0 and draw.random() < 0.6:
                exchange.done(draw.uniform(0, 0.1))
            if not exchange.over:
                waiting[r].add(exchange)
            if exchange.done().reply:
                return exchange.reply[0]
            waiting[r].discard(exchange)
        return exchange.code

    rollouts = [b.fresh() for _ in range(12)]
    waiting = {r: set() for r in rollouts}

    def calm():
        return all(len(waiting[r]) == 8 == b.fates(r).count("open") for r in rollouts)

    with ThreadPoolExecutor(96) as pool:
        got = {r: [pool.submit(client, r, random.Random(f"{r}/{n}")) for n in range(8)] for r in rollouts}
        until(lambda: calm() and calm(), "eight open calls in each rollout", 30)
        for r in rollouts:
            b.model.released[r].set()
    for r, futures in got.items():
        calls = {future.result() for future in futures}
        b.equal([b.post(f"rollouts/{r}/ack", call=call).status for call in calls], [200] * 8, f"{calls}")
        b.equal(set(trained(b, r)), calls, "the samples")


@probe("overtaking: best-of-8 gets 8 replies when the tries that were given up are retried after the rest")
def best_of_late(b):
    tries = [b.generating(r := b.fresh(), r, headers=marks(0))]
    tries += [b.generating(r, r, headers=marks(0)) for _ in range(7)]
    for exchange in tries[:3]:
        exchange.close()
    b.await_fates(r, *["abandoned"] * 3, *["open"] * 5)
    b.release(r)
    calls = {exchange.done().reply[0] for exchange in tries[3:]}
    b.await_fates(r, *["abandoned"] * 3, *["delivered"] * 5)
    calls |= {b.say(r, [f"{r} hold "], marks(1))[0] for _ in range(3)}
    b.equal([b.post(f"rollouts/{r}/ack", call=call).status for call in calls], [200] * 8, f"{calls}")
    b.equal(set(trained(b, r)), calls, "the samples")
