"""After a restore, a slow worker's first calls are served by the others, and link as they would have."""

import os
from contextlib import contextmanager

import pytest

from rollbook import Rollbook
from rollbook.agent import AsyncHttpClient
from tests.agent.relays import relayed
from tests.support.cluster import running_cluster
from tests.support.dialects import Chat
from tests.support.http import bearer, fetch
from tests.support.scene import Scene
from tests.support.sdks import sdk_for
from tests.support.waiting import until

SLOW = """
import sys
if "rollbook.server.worker" in sys.orig_argv:
    from rollbook.protocol import speed
    from rollbook.protocol.workers import first_calls
    first_calls.FEWEST_ROLLOUTS = 0
    speed.Speed.__call__ = lambda self: 1e-9 if "h0" in sys.orig_argv else 1.0
"""


@contextmanager
def through(client, book, rollout, first, *others):
    if client == "exec":
        with relayed(book, rollout, first, ROLLBOOK_URL=",".join(others)) as relay:
            yield f"{relay}/r/{rollout}", {"max_retries": 0}
    else:
        own = {"http_client": AsyncHttpClient(workers=others)} if client == "HTTP client" else {}
        yield f"{first}/r/{rollout}", {"max_retries": 0, **own}


@pytest.mark.parametrize("client", ["exec", "HTTP client", "SDK"])
async def test_the_agent_sees_no_error_and_its_call_links(upstream, tmp_path, monkeypatch, client):
    async def ask():
        history.append({"role": "user", "content": os.urandom(30_000).hex(" ", 3)})
        with through(client, book, agent.rollout, *cluster.workers) as (base, options):
            async with sdk_for(Chat, base, book.key(agent.rollout), **options) as sdk:
                call, _, echo = await sdk.ask(history, False)
        history.extend(echo)
        agent.wait_for_fate(call, "delivered")
        return call

    def refuses():
        url = f"{cluster.workers[0]}/r/other/v1/chat/completions"
        return fetch("POST", url, b"{}", bearer(cluster.token) | {"Rollbook-Receipts": "none"}).status == 503

    def generations():
        lines = cluster.get("/metrics", at=cluster.workers[0]).body.splitlines()
        return [line for line in lines if line.startswith(b"rollbook_generation_seconds_count")]

    (tmp_path / "sitecustomize.py").write_text(SLOW)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with running_cluster(tmp_path / "cluster", workers=1, upstreams=[upstream.url]) as cluster:
        scene, book, history = Scene(cluster, upstream), Rollbook.from_dir(cluster.dir), []
        agent = scene.agent()
        parent = await ask()
        book.restore(scene.checkpoint().take().name)
        until(refuses, "the slow worker to refuse")
        before = generations()
        assert agent.link(await ask()) == ("verified", parent)
        assert before and generations() == before
