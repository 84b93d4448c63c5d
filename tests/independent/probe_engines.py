"""Model servers that hang or die, beside one that works."""

import contextlib
import time

from tests.independent.cluster import until
from tests.independent.model import Model
from tests.independent.probe import probe


@contextlib.contextmanager
def second_model(b):
    cluster = b.cluster
    with Model(b.model.server_port - 1) as other:
        cluster.command += ["--upstream", other.url]
        try:
            cluster.replace((3, 1))
            yield other
        finally:
            other.mend()
            other.shutdown()
            del cluster.command[-2:]
            cluster.replace((3, 1))


def health(b):
    return {engine["url"]: engine["state"] for engine in b.get("engines").json["health"]}


def served(b, calls, what):
    for tag, exchange in calls.items():
        exchange.done(max(0, exchange.sent + 45 - time.time()))
        waits = [round(made["start"] - exchange.sent, 2) for made in b.model.seen(tag)]
        b.equal((exchange.status, [wait for wait in waits[:1] if wait > 30]), (200, []), what)


def wave(b, count=24):
    return {tag: b.send(tag, [tag]) for tag in (b.fresh() for _ in range(count))}


@probe("engines: a hung server loses its rollouts, is reported, and gets them back")
def hung(b):
    with second_model(b) as other:
        well = {b.model.url: "ok", other.url: "ok"}
        b.equal(b.get("engines").json["upstreams"], list(well), "the list")
        for how in ("frozen", "not generating", "silent"):
            until(lambda: health(b) == well, "both servers well", 40)
            time.sleep(10)  # Calls move only to a server that has been well that long.
            other.fail(how)
            calls = wave(b)
            until(lambda: health(b)[other.url] in ("hung", "unreachable"), f"a {how} server reported", 20)
            b.equal(b.cluster.tool("status", "--dir", b.cluster.dir).returncode == 0, False, f"status, {how}")
            served(b, wave(b) | calls, f"with a {how} server")
            b.equal(health(b)[b.model.url], "ok", f"the other, beside a {how} one")
            other.mend()
        until(lambda: health(b) == well, "both servers well", 40)
        until(
            lambda: any(x.done() and other.seen(tag) for tag, x in wave(b).items()), "its rollouts back", 20
        )
        slow = {tag: b.send(tag, [f"{tag} wait=25"]) for tag in (b.fresh() for _ in range(8))}
        served(b, slow, "long generations")
        b.equal(
            {len(b.model.seen(tag) + other.seen(tag)) for tag in slow}, {1}, "long generations, restarted"
        )


@probe("engines: 30 s to the model through the longest pause, with one server dead")
def dead_in_a_pause(b):
    with second_model(b) as other:
        for how, dies_at, verb in [("silent", 1, "commit"), ("silent", 27.2, None), ("frozen", 27, "commit")]:
            until(lambda: set(health(b).values()) == {"ok"}, "both servers well", 40)
            began = time.time()
            b.step(name := b.fresh(), "prepare")
            calls = wave(b)
            time.sleep(max(0, began + dies_at - time.time()))
            other.fail(how)
            time.sleep(max(0, began + 27.5 - time.time()))
            if verb:
                b.step(name, verb)
            served(b, calls, f"a server {how} {dies_at} s into the pause")
            other.mend()
