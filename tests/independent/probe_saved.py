"""Saved tokens through rewinds, which the record of `long` has none of."""

import contextlib
import time
from itertools import groupby

import aiohttp

from rollbook import Outcome, Runner
from tests.independent.cluster import until
from tests.independent.engine import Fleet
from tests.independent.probe import probe
from tests.independent.wire import request_body


@contextlib.contextmanager
def saving(b):
    cluster, usual = b.cluster, b.cluster.command
    with Fleet([b.model.server_port - 1]) as fleet:
        cluster.command = [fleet.urls[0] if word == b.model.url else word for word in usual]
        cluster.command += ["--save-every", 1]
        try:
            cluster.replace(cluster.size)
            yield fleet
        finally:
            cluster.command = usual
            cluster.replace(cluster.size)


@probe("saved: each rewind gives the checkpoint's tokens to one equal request, though a host is lost")
def through_rewinds(b):
    with saving(b) as fleet:
        cluster, rollouts = b.cluster, [b.fresh() for _ in range(12)]

        def send(rollout, head=None, url=None):
            return cluster.call(rollout, request_body("chat", [f"{rollout} 60 14 99"]), url=url, head=head)

        def pieces(rollout, exchange):
            call = exchange.done().reply[0]
            (row,) = (r for r in b.rows(f"rollouts/{rollout}/calls?include=tokens") if r["id"] == call)
            return [fleet.pieces[str(round(-p * 1024))] for p, _ in groupby(row["logprobs"])]

        old = [send(rollout) for rollout in rollouts]
        until(
            lambda: {p["tag"] for p in list(fleet.pieces.values()) if p["before"] > 16} == set(rollouts),
            "work",
        )
        asked, closed = time.time(), b.post(f"checkpoints/{(name := b.fresh())}/prepare")
        b.equal(b.step(name, "commit"), (200, "committed"), "the checkpoint")
        saved = [p for p in list(fleet.pieces.values()) if p["start"] < asked - 3]
        time.sleep(3)
        cluster.kill(lost := cluster.hosts[0])
        url = cluster.urls[-1]
        for life in (1, 2):
            body = {"epoch": closed.json["epoch"], "request_id": b.fresh(), "timeline": 1}
            body["rollouts"] = [{"rollout": rollout, "life": life} for rollout in rollouts]
            began, told = time.time(), b.post(f"checkpoints/{name}/rewind", **body).json["rollouts"]
            heads = {each["rollout"]: each["key"].rpartition(".")[0] for each in told}
            b.post(f"rollouts/{rollouts[0]}/abandon", request_id=b.fresh(), life=life + 1)
            lookalikes = {r: [send(r, heads[r], url), send(r, heads[r], url)] for r in rollouts}
            for rollout, pair in lookalikes.items():
                both = [[p for p in pieces(rollout, x) if p["start"] < began] for x in pair]
                fresh, kept = sorted(both, key=len)
                want = [p for p in saved if p["tag"] == rollout and rollout != rollouts[0]]
                b.equal(fresh, [], f"older tokens in both replies of {rollout}")
                b.equal(kept[: len(want) or None], want, f"what {rollout} went on from in life {life + 1}")
                b.equal([p for p in kept if p["end"] > closed.stamp], [], "tokens from after the close")
        for exchange in old:
            exchange.close()
        cluster.revive(lost)


@probe("saved: a `Runner`'s task that was saved in its first call goes on from its tokens, though ids retire")
def first_call(b):
    directory, replies = b.cluster.folder / b.fresh(), []

    async def agent(episode):
        async def snapshot(_):
            return "asking"

        episode.snapshot = snapshot
        url, key = f"{episode.base_url}/chat/completions", {"Authorization": f"Bearer {episode.key}"}
        async with aiohttp.request("POST", url, json=request_body("chat", ["t 60 14 99"]), headers=key) as r:
            replies.append((await r.json())["id"])
        return Outcome(1.0, replies[-1])

    with saving(b) as fleet:
        with Runner(b.cluster.dir, agent, directory) as runner:
            task = runner.start("a", 0)
            until(lambda: any(p["before"] > 16 for p in list(fleet.pieces.values())), "work")
            for step in (1, 2, 3):
                runner.save(directory / str(step), step)
            rollout = task.result().rollout
            runner.release(["a"])
            runner.save(directory / "4", 4)
        for where, step in ((directory, 2), (f"{directory}-branch", 1)):
            began = time.time()
            with Runner(b.cluster.dir, agent, where, tries=1) as runner:
                runner.restore(directory / str(step), step)
                result = runner.start("a", 0).result()
            first = min(
                (p["before"] for p in list(fleet.pieces.values()) if p["start"] > began), default=None
            )
            b.equal((result.rollout, bool(first)), (rollout, True), f"its id, and saved tokens, in {where}")
