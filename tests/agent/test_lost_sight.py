"""Both clients, beside workers that they cannot see: behind a proxy, or newer than their list."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import openai
import pytest

from rollbook.agent import HttpClient, transport
from rollbook.relay import keep_alives, sight
from rollbook.relay.caller import RELAY_VARIABLE, caller_of
from rollbook.relay.command import environment
from rollbook.relay.door import Relay
from rollbook.relay.following import Following
from tests.agent.stand_ins import Worker
from tests.support.http import Exchange
from tests.support.waiting import PATIENCE_S, until

ASK = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}


@pytest.fixture
def stack(monkeypatch):
    for name in "agent.route", "relay.workers", "relay.exchange":
        monkeypatch.setattr(f"rollbook.{name}.PROBE_EVERY_S", 0.02)
    for name in "workers", "exchange", "door":
        monkeypatch.setattr(f"rollbook.relay.{name}.TICK_S", 0.02)
    monkeypatch.setattr("rollbook.agent.background._by_process", started := {})
    with ExitStack() as stack:
        yield stack
    for each in started.values():
        each.run(each.network.close()).result()
        each.loop.call_soon_threadsafe(each.loop.stop)


@pytest.fixture
def pool(stack):
    stack.callback((threads := ThreadPoolExecutor()).shutdown, wait=False)
    return threads


def create(url, spares=(), **options):
    http = HttpClient(spares)
    sdk = openai.OpenAI(base_url=f"{url}/r/r/v1", api_key="k", http_client=http, max_retries=0, **options)
    return sdk.chat.completions.create


def relay_to(stack, url, spares=()):
    caller = caller_of({"ROLLOUT_URL": f"{url}/r/r", "ROLLOUT_KEY": "k", "ROLLBOOK_URL": ",".join(spares)})
    door, over = stack.enter_context(socket.create_server(("127.0.0.1", 0))), threading.Event()
    (
        thread := threading.Thread(
            target=Relay(Following(caller)).serve, args=(door, lambda: not over.is_set())
        )
    ).start()
    stack.callback(thread.join)
    stack.callback(over.set)
    return f"http://127.0.0.1:{door.getsockname()[1]}"


@pytest.fixture(params=["HTTP client", "exec"])
def agent(request, stack, pool):
    """From a URL and spares, makes a function that begins a call."""

    def start(url, spares=()):
        if request.param == "HTTP client":
            ask = create(url, spares)
        else:
            sdk = openai.OpenAI(base_url=f"{relay_to(stack, url, spares)}/r/r/v1", api_key="k", max_retries=0)
            ask = stack.enter_context(sdk).chat.completions.create
        return lambda: pool.submit(ask, **ASK)

    return start


def test_behind_a_proxy_a_try_that_the_cluster_has_lost_is_made_again(stack, agent):
    """The proxy keeps the call's connection open, and other workers answer the probes."""
    proxy = Worker(stack)
    reply, first = agent(proxy.url)(), proxy.next()
    proxy.lost.add(f"0:{first.key}")
    second = proxy.next().answer()
    assert first.is_left() and (second.key, second.count) == (first.key, 1)
    reply.result(PATIENCE_S)


@pytest.mark.parametrize("says", [b"Rollbook-Open: 1\r\n", b""], ids=["open", "unknown"])
def test_behind_a_proxy_a_try_that_is_not_known_to_be_lost_stays(stack, agent, says):
    proxy = Worker(stack)
    proxy.says = says
    reply, first = agent(proxy.url)(), proxy.next()
    until(lambda: len(proxy.awaited) > 2 * sight.DENIALS, "many questions")
    first.answer()
    reply.result(PATIENCE_S)
    assert not proxy.asked


def test_with_no_proxy_nobody_is_asked_after_a_call(stack, agent):
    own = Worker(stack)
    own.listing["workers"] = [own.url]
    reply, first = agent(own.url)(), own.next()
    until(lambda: own.probes > 10 * sight.PROBES_PER_QUESTION, "the list to be known")
    asked, probes = len(own.awaited), own.probes
    until(lambda: own.probes > probes + 3 * sight.PROBES_PER_QUESTION, "more probes")
    assert len(own.awaited) == asked
    first.answer()
    reply.result(PATIENCE_S)


def test_behind_a_proxy_a_stream_whose_worker_has_gone_ends_at_its_timeout(stack, pool, monkeypatch):
    """Something answers the probes, and cannot say whether the call lives."""
    monkeypatch.setattr(transport, "_KEEP_ALIVE_S", 0)
    proxy = Worker(stack)
    reply = pool.submit(create(proxy.url, timeout=1), **ASK, stream=True)
    assert isinstance(reply.exception(PATIENCE_S), openai.APITimeoutError)


def test_the_relay_sends_keep_alives_only_while_the_cluster_vouches_for_the_call(stack, monkeypatch):
    monkeypatch.setattr("rollbook.relay.exchange.PATIENCE_S", 0)
    monkeypatch.setattr(keep_alives.KeepAlives, "due", lambda self: dues.append(1) or b"")
    dues, proxy = [], Worker(stack)
    url = f"{relay_to(stack, proxy.url)}/r/r/v1/messages"
    stack.enter_context(closing(Exchange("POST", url, b'{"stream": true}', None)))
    until(lambda: len(proxy.awaited) > 3, "questions with no answer")
    before = len(dues)
    until(lambda: len(proxy.awaited) > 6, "more of them")
    assert len(dues) == before
    proxy.says = b"Rollbook-Open: 1\r\n"
    until(lambda: len(dues) > before, "keep-alives to be due again")


def test_bytes_that_still_move_outweigh_the_clusters_word(stack):
    """A large body may be slow to pass a proxy, which the ledger cannot know."""
    door = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    call = stack.enter_context(socket.create_connection(door.getsockname()))
    proxy, seen = stack.enter_context(door.accept()[0]), sight.Sight()
    for _ in range(2 * sight.DENIALS):
        proxy.sendall(b".")
        call.recv(1)
        seen.hear("0", call)
        assert not seen.is_lost
    for _ in range(sight.DENIALS):
        seen.hear("0", call)
    assert seen.is_lost


def test_it_outlives_all_of_the_workers_that_it_first_knew(stack, agent):
    workers = [Worker(stack) for _ in range(4)]
    for at, worker in enumerate(workers):
        worker.listing["workers"] = [each.url for each in workers[at : at + 2]]
    ask = agent(workers[0].url)
    for worker in workers:
        reply, call = ask(), worker.next()
        until(lambda worker=worker: worker.lists and worker.probes > 5, "its list to be asked for")
        call.answer()
        reply.result(PATIENCE_S)
        worker.refuse_connections()


def test_it_learns_of_a_new_worker_while_a_call_waits(stack, agent, monkeypatch):
    for name in "agent.route", "relay.workers":
        monkeypatch.setattr(f"rollbook.{name}.LISTED_S", 0.1)
    own, new = Worker(stack), Worker(stack)
    own.listing["workers"] = [own.url]
    reply, first = agent(own.url)(), own.next()
    until(lambda: own.lists, "the first list")
    own.listing["workers"], before = [own.url, new.url], own.lists
    until(lambda: own.lists > before + 2, "later lists")
    own.refuse_connections()
    first.drop()
    new.next().answer()
    reply.result(PATIENCE_S)


def test_a_list_that_lacks_its_giver_makes_it_forget_nobody(stack, agent, monkeypatch):
    """Such is that of a host which has been removed, and has yet to stop."""
    for name in "agent.route", "relay.workers":
        monkeypatch.setattr(f"rollbook.{name}.LISTED_S", 0.1)
    own, other = Worker(stack), Worker(stack)
    own.listing["workers"] = [own.url, other.url]
    reply, first = agent(own.url)(), own.next()
    until(lambda: own.lists > 2, "the first lists")
    own.listing["workers"], before = [other.url], own.lists
    until(lambda: own.lists > before + 2, "later lists")
    first.refuse("worker_stopping")
    other.next().answer()
    reply.result(PATIENCE_S)


def test_under_exec_it_goes_past_the_relay_to_no_spare(stack, agent, monkeypatch):
    """A relay answers nothing while its ROLLOUT_FILE is empty. By then the agent's key may be another's."""
    relay, spare = Worker(stack), Worker(stack)
    caller = caller_of({"ROLLOUT_URL": f"{spare.url}/r/r", "ROLLOUT_KEY": "k"})
    monkeypatch.setenv(RELAY_VARIABLE, environment(caller, relay.door.getsockname()[1])[RELAY_VARIABLE])
    reply = agent(relay.url, [spare.url])()
    relay.next().refuse("no_caller")
    until(lambda: relay.asked or spare.asked, "the next try")
    assert not spare.connections
    relay.next().answer()
    reply.result(PATIENCE_S)
