"""The HTTP client beside workers that it cannot see: behind a proxy, or newer than its list."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import openai
import pytest

from rollbook.agent import HttpClient, route, transport
from tests.agent.stand_ins import Worker
from tests.support.waiting import until

ASK = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}


class Lost(AssertionError):
    """The failure that a test here is expected to have."""


@pytest.fixture
def stack(monkeypatch):
    monkeypatch.setattr(route, "PROBE_EVERY_S", 0.02)
    monkeypatch.setattr("rollbook.agent.background._by_process", started := {})
    with ExitStack() as stack:
        yield stack
    for each in started.values():
        each.run(each.network.close()).result()
        each.loop.call_soon_threadsafe(each.loop.stop)


def create(worker, **options):
    sdk = openai.OpenAI(base_url=f"{worker.url}/r/r/v1", api_key="k", http_client=HttpClient(), **options)
    return sdk.chat.completions.create


@pytest.mark.xfail(strict=True, raises=Lost, reason="Any worker's answer to a probe puts the timeout off.")
def test_behind_a_proxy_a_stream_whose_worker_has_gone_ends_at_its_timeout(stack, monkeypatch):
    """The proxy keeps the call's connection open, and other workers answer the probes."""
    monkeypatch.setattr(transport, "_KEEP_ALIVE_S", 0)
    proxy = Worker(stack)
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(create(proxy, timeout=1, max_retries=0), **ASK, stream=True)
        call = proxy.next()
        until(lambda: reply.done() or proxy.probes > 250, "five times the timeout")
        has_ended = reply.done()
        call.refuse("invalid_request", 400)
    if not has_ended:
        raise Lost


@pytest.mark.xfail(strict=True, raises=Lost, reason="Only the worker in its URL is asked for the list.")
def test_it_learns_of_new_workers_after_its_own_has_gone(stack, monkeypatch):
    monkeypatch.setattr(route, "LISTED_S", 0)
    own, other, new = (Worker(stack) for _ in range(3))
    own.listing["workers"] = [own.url, other.url]
    other.listing["workers"] = [other.url, new.url]
    ask, listed = create(own, max_retries=0), []
    listing = route.Route._listing

    async def noting(self, worker):
        found = await listing(self, worker)
        listed.extend(found.workers)
        return found

    monkeypatch.setattr(route.Route, "_listing", noting)
    with ThreadPoolExecutor() as pool:
        for worker in own, other, other, other:
            reply = pool.submit(ask, **ASK)
            worker.next().answer()
            reply.result()
            until(lambda: listed, "the first list")
            own.refuse_connections()
    if new.url not in listed:
        raise Lost
