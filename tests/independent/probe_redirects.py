"""A quarantined worker sends its agents to a sound one, where their calls keep every promise."""

import contextlib
from urllib.parse import urlsplit

from tests.independent.cluster import until
from tests.independent.probe import probe
from tests.independent.probe_seen import finish, listed
from tests.independent.wire import PATHS, Exchange, request_body


@contextlib.contextmanager
def kept_out(b):
    """The URLs of a quarantined host's workers."""
    b.cluster.await_health()
    host = b.cluster.hosts[0]
    b.equal(b.post(f"hosts/{host['name']}/quarantine").status, 200, "quarantine")
    try:
        until(lambda: all(b.cluster.health(u).status == 503 for u in host["workers"]), "a quarantine", 20)
        yield host["workers"]
    finally:
        b.cluster.await_health()


def as_an_sdk(url):
    return {"Host": urlsplit(url).netloc, "x-stainless-lang": "python"}


def redirected(b, out, rollout, turns, dialect="chat"):
    """(worker, target, body) of the request that an SDK sends next, with no key."""
    answer = b.send(rollout, turns, as_an_sdk(out[0]), dialect, out[0]).done()
    b.equal(answer.status, 307, f"{dialect}: a call to a quarantined worker")
    to = urlsplit(answer.headers["location"])
    url = f"{to.scheme}://{to.netloc}"
    assert url in set(b.cluster.urls) - set(out), f"{url} is no sound worker"
    return url, f"{to.path}?{to.query}", request_body(dialect, turns)


def follow(url, target, body):
    return Exchange(url, "POST", target, body=body)


@probe("redirects: a call is made once, links to its parent, and is trained on", chat_only=False)
def linked(b):
    firsts = {dialect: (r := b.fresh(), *b.say(r, [r], dialect=dialect)) for dialect in PATHS}
    with kept_out(b) as out:
        for dialect, (r, first, text) in firsts.items():
            request = redirected(b, out, r, [r, text, tag := b.fresh()], dialect)
            b.equal((b.fates(r), b.model.seen(tag)), (["delivered"], []), "a redirect leaves no trace")
            call, _ = follow(*request).done().reply
            b.settled(r, call)
            parent = b.row(r, call)["parent"]
            b.equal((parent["link"], parent["id"], len(b.model.seen(tag))), ("verified", first, 1), dialect)
            b.equal(finish(b, r, call), sorted([first, call]), f"{dialect}: trained on")


@probe("redirects: none around a proxy, and a pass opens one path of one rollout")
def narrow(b):
    with kept_out(b) as out:
        sdk, r = as_an_sdk(out[0]), b.fresh()
        proxied = [{"Host": "localhost"}, {"Connection": "close"}, {"X-Forwarded-For": "127.0.0.1"}]
        for headers in ({"Host": sdk["Host"]}, *(sdk | sign for sign in proxied)):
            answer = b.send(r, [r], headers, url=out[0]).done()
            have = answer.status, answer.code, "retry-after" in answer.headers, "location" in answer.headers
            b.equal(have, (503, "worker_quarantined", True, False), f"with {headers}")
        url, target, body = redirected(b, out, r, [r])
        b.equal(b.cluster.key(r) in target, False, "the key is in the URL")
        path, _, query = target.partition("?")
        b.equal(Exchange(out[0], "POST", path, None, body, sdk).done().status, 401, "a pass for no key")
        for other in (
            f"/r/{b.fresh()}/v1/chat/completions",
            f"/r/{r}/v1/messages",
            f"/v1/rollouts/{r}/cancel",
        ):
            b.equal(follow(url, f"{other}?{query}", body).done().status, 401, f"the pass at {other}")
        b.equal((b.fates(r), b.model.seen(r)), ([], []), "traces of refused calls")


@probe("redirects: a checkpoint has just the held calls whose client stayed, and a restore owes them")
def paused(b):
    with kept_out(b) as out:
        stays, leaves, late = rollouts = [b.fresh() for _ in range(3)]
        requests = {r: redirected(b, out, r, [f"{r} hold"]) for r in rollouts}
        calls = {r: follow(*requests[r]) for r in (stays, leaves)}
        until(lambda: all(map(b.model.seen, calls)), "the calls at the model", 30)
        b.equal(b.step(name := b.fresh(), "prepare"), (200, "prepared"), "prepare")
        calls[late] = follow(*requests[late])
        b.release(late)
        b.release(stays, held=1)
        b.release(leaves, held=2)
        calls[leaves].close(reset=True)
        b.equal((calls[stays].wait(0.5), b.model.seen(late)), (False, []), "a reply or a call in the pause")
        b.equal(b.step(name, "commit"), (200, "committed"), "commit")
        reply = calls[stays].done().reply
        b.equal(calls[late].done().status, 200, "a redirect that was followed in the pause")
        b.equal([listed(b, name, "calls", r) for r in rollouts], [[reply[0]], [], []], "the checkpoint")
        b.equal(b.step(name, "restore")[0], 200, "restore")
        b.equal(follow(*redirected(b, out, stays, [f"{stays} hold"])).done().reply, reply, "the owed reply")
