"""Both clients follow ROLLOUT_FILE, look names up again, and find a dead connection by themselves."""

import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import httpx2
import pytest

from rollbook.adapters.net.client_socket import ignore_peer
from rollbook.agent import HttpClient
from rollbook.relay import command, workers
from rollbook.relay.caller import Caller
from rollbook.relay.door import Relay
from rollbook.system import connections
from rollbook.trainers import sandboxes
from tests.agent.stand_ins import Worker
from tests.support.waiting import PATIENCE_S, until


class StandIn(Worker):
    def _serve(self, sock):
        self.lines.append(sock.recv(2**16, socket.MSG_PEEK).partition(b"\r\n")[0].decode())
        super()._serve(sock)

    def paths(self):
        return [line.split()[1] for line in self.lines if "/messages" in line]


@pytest.fixture
def places():
    with ExitStack() as stack:
        made = [StandIn(stack) for _ in range(2)]
        for each in made:
            each.lines = []
        yield made


@pytest.fixture
def file(tmp_path, monkeypatch):
    monkeypatch.setenv("ROLLOUT_FILE", str(path := tmp_path / "caller"))
    return path


def name(file, place, rollout):
    file.write_text(json.dumps({"ROLLOUT_URL": f"{place.url}/r/{rollout}", "ROLLOUT_KEY": f"{rollout}-key"}))


@contextmanager
def by_relay(url):
    relay, over = Relay(command.first_caller()[1]), threading.Event()
    with socket.create_server(("127.0.0.1", 0)) as door, httpx2.Client(trust_env=False) as client:
        (thread := threading.Thread(target=relay.serve, args=(door, lambda: not over.is_set()))).start()
        try:
            yield client, f"http://127.0.0.1:{door.getsockname()[1]}"
        finally:
            over.set()
            thread.join()


@contextmanager
def by_http_client(url):
    with HttpClient() as client:
        yield client, url


@pytest.fixture(params=[by_relay, by_http_client])
def agent(request, monkeypatch):
    """Starts an agent of the rollout `first`. Returns a function that makes one of its calls."""
    monkeypatch.setattr("rollbook.agent.background._by_process", started := {})
    for module in "relay.workers", "relay.exchange", "agent.route":
        monkeypatch.setattr(f"rollbook.{module}.PROBE_EVERY_S", 0.05)

    def start(url):
        monkeypatch.setenv("ROLLOUT_URL", f"{url}/r/first")
        monkeypatch.setenv("ROLLOUT_KEY", "first-key")
        client, origin = stack.enter_context(request.param(url))
        call = {"json": {}, "headers": {"x-api-key": "first-key"}, "timeout": PATIENCE_S}
        return lambda: pool.submit(client.post, f"{origin}/r/first/v1/messages", **call)

    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        yield start
    for each in started.values():
        each.run(each.stop()).result()
        each.loop.call_soon_threadsafe(each.loop.stop)


@pytest.mark.parametrize("written_at_first", [True, False])
def test_a_call_under_way_is_made_again_as_the_new_caller(places, file, agent, written_at_first):
    old, new = places
    if written_at_first:
        name(file, old, "first")
    ask = agent(old.url)
    reply, first = ask(), old.next()
    name(file, new, "second")
    second = new.next().answer(b"the second's")
    assert reply.result(PATIENCE_S).content == b"the second's" and first.is_left()
    assert (second.key, second.count) == (first.key, 1)
    assert second.headers["authorization"] == "Bearer second-key" and "x-api-key" not in second.headers
    reply = ask()
    new.next().answer(), reply.result(PATIENCE_S)
    assert (old.paths(), new.paths()) == (["/r/first/v1/messages"], ["/r/second/v1/messages"] * 2)


def test_a_reply_that_the_original_was_sent_never_reaches_the_copy(places, file, agent):
    old, new = places
    name(file, old, "first")
    reply, first = agent(old.url)(), old.next()
    file.write_text("")
    first.answer(b"the original's", more=b"Rollbook-Receipt: 1:c\r\n")
    name(file, new, "second")
    assert new.next().answer(b"its own").headers["rollbook-receipts"] == "none"
    assert reply.result(PATIENCE_S).content == b"its own" and old.receipts.empty()


def test_a_moved_agent_says_again_which_replies_it_has_read(places, file, agent):
    old, new = places
    name(file, old, "first")
    reply = (ask := agent(old.url))()
    old.next().answer(more=b"Rollbook-Receipt: 1:c\r\n"), reply.result(PATIENCE_S)
    old.receipts.get(timeout=PATIENCE_S)
    reply = ask()
    assert old.next().headers["rollbook-receipts"] == "none"
    name(file, new, "first")
    assert new.next().answer().headers["rollbook-receipts"] == "1:c"
    reply.result(PATIENCE_S)


def test_a_file_that_is_emptied_for_a_snapshot_costs_the_original_nothing(places, file, agent):
    old, _ = places
    name(file, old, "first")
    reply, first = agent(old.url)(), old.next()
    file.write_text("")
    with pytest.raises(TimeoutError):
        first.answer(b"the reply"), reply.result(1)
    name(file, old, "first")
    assert reply.result(PATIENCE_S).content == b"the reply" and len(old.paths()) == 1


def test_a_copy_that_was_just_connecting_does_not_call_as_its_original(places, file, agent, monkeypatch):
    old, new = places
    name(file, old, "first")
    ask, real = agent(old.url), socket.socket.connect

    def connect(sock, address):
        if old.url.endswith(f":{address[1]}") and not new.lines:
            name(file, new, "second")
        return real(sock, address)

    monkeypatch.setattr(socket.socket, "connect", connect)
    reply = ask()
    new.next().answer(b"its own")
    assert reply.result(PATIENCE_S).content == b"its own" and not old.paths()


def test_an_image_that_runs_before_its_file_is_written_outlasts_the_refusal(places, file, agent):
    old, _ = places
    name(file, old, "first")
    reply, first = agent(old.url)(), old.next()
    with pytest.raises(TimeoutError):
        first.refuse("life_ended", 410), reply.result(1)
    name(file, old, "second")
    old.next().answer()
    assert reply.result(PATIENCE_S).status_code == 200


def test_the_end_of_its_rollout_is_passed_on(places, file, agent):
    name(file, places[0], "first")
    reply = agent(places[0].url)()
    places[0].next().refuse("rollout_ended", 410)
    assert reply.result(PATIENCE_S / 4).status_code == 410


def test_a_file_that_stays_broken_is_named_in_the_error(places, file, agent, monkeypatch):
    for module in "following", "retrying":
        monkeypatch.setattr(f"rollbook.relay.{module}.PATIENCE_S", 0)
    name(file, places[0], "first")
    ask = agent(places[0].url)
    file.write_text("[]")
    reply = ask()
    assert str(file) in str(reply.exception(PATIENCE_S) or reply.result().text) and not places[0].paths()


def test_a_dead_connection_to_a_live_worker_is_left(places, agent, monkeypatch):
    for options in connections.KEEP_ALIVE, workers.KEEP_ALIVE:  # The kernel itself would never give up.
        for option, value in {"KEEPIDLE": 1, "KEEPINTVL": 1, "KEEPCNT": 127, "USER_TIMEOUT": 0}.items():
            monkeypatch.setitem(options, f"TCP_{option}", value)
    reply, first = agent(places[0].url)(), places[0].next()
    ignore_peer(first.sock)
    assert places[0].next().answer().key == first.key
    assert reply.result(PATIENCE_S).status_code == 200


def test_a_call_follows_a_name_that_has_moved_from_a_silent_machine(places, agent, monkeypatch):
    (old, _), real, address = places, socket.getaddrinfo, ["127.0.0.1"]
    port = old.door.getsockname()[1]

    def look_up(host, *more, **options):
        return real(address[0] if host == "cluster.test" else host, *more, **options)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    for name_ in "relay.workers.PROBE_S", "agent.route.PROBE_S":
        monkeypatch.setattr(f"rollbook.{name_}", 0.5)
    for name_ in "relay.workers.LISTED_S", "agent.network.RESOLVED_S":
        monkeypatch.setattr(f"rollbook.{name_}", 3600)
    with ExitStack() as stack:
        new = Worker(stack, ("127.0.0.2", port))
        reply, first = agent(f"http://cluster.test:{port}")(), old.next()
        until(lambda: old.probes, "the first probe")
        old.frozen, address[0] = True, "127.0.0.2"
        assert new.next().answer().key == first.key
        assert reply.result(PATIENCE_S).status_code == 200


def test_a_call_by_the_clusters_name_leaves_a_dropped_worker_that_refuses_connections(
    places, agent, monkeypatch
):
    old, real = places[0], socket.getaddrinfo
    port = old.door.getsockname()[1]

    def look_up(host, *more, **options):
        addresses = ["127.0.0.1", "127.0.0.2"] if host == "cluster.test" else [host]
        return [found for each in addresses for found in real(each, *more, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    with ExitStack() as stack:
        both = [old, Worker(stack, ("127.0.0.2", port))]
        both[1].url = both[1].url.replace("127.0.0.1", "127.0.0.2")
        for each in both:
            each.listing["workers"] = [one.url for one in both]
        reply = agent(f"http://cluster.test:{port}")()
        own = until(lambda: next((each for each in both if each.asked), None), "the call")
        first, (other,) = own.next(), set(both) - {own}
        other.listing["absent"] = [own.url]
        own.refuse_connections()
        assert other.next().answer().key == first.key
        assert reply.result(PATIENCE_S).status_code == 200


def test_only_an_agent_that_has_had_a_reply_as_another_caller_says_that_it_has_moved(places, file, agent):
    old, new = places
    name(file, old, "first")
    reply, _ = (ask := agent(old.url))(), old.next()
    name(file, new, "second")
    assert "rollbook-moved" not in new.next().answer(more=b"Rollbook-Receipt: 1:c\r\n").headers
    reply.result(PATIENCE_S)
    name(file, old, "third")
    reply = ask()
    assert "rollbook-moved" in old.next().answer().headers
    reply.result(PATIENCE_S)


def test_a_process_that_began_in_a_restored_image_says_that_it_has_moved(places, file, agent):
    file.write_bytes(sandboxes.Caller(f"{places[0].url}/r/first", "first-key", moved=True).as_json())
    reply = agent(places[0].url)()
    assert "rollbook-moved" in places[0].next().answer().headers
    reply.result(PATIENCE_S)


def test_a_receipt_that_rides_on_a_slow_call_goes_alone_too(places, agent, monkeypatch):
    for module in "relay.receipts", "agent.receipts":
        monkeypatch.setattr(f"rollbook.{module}.RIDE_WAIT_S", 3600)
    reply = (ask := agent((own := places[0]).url))()
    own.next().answer(more=b"Rollbook-Receipt: 1:c\r\n"), reply.result(PATIENCE_S)
    reply, slow = ask(), own.next()
    until(lambda: "1:c" in list(own.receipts.queue), "the receipt")
    slow.answer(), reply.result(PATIENCE_S)


@pytest.mark.parametrize("offered", [{}, {"authorization": "Bearer another"}, {"x-api-key": "another"}])
def test_a_relay_that_has_moved_lends_its_key_only_to_its_own_agent(places, file, offered):
    old, new = places
    name(file, old, "first")
    with by_relay(old.url) as (client, origin), ThreadPoolExecutor() as pool:
        name(file, new, "second")
        reply = pool.submit(client.post, f"{origin}/r/first/v1/messages", json={}, headers=offered)
        assert "second-key" not in str(new.next().answer().headers)
        reply.result(PATIENCE_S)


def test_no_proxy_is_asked_to_compress(places, agent):
    reply = agent(places[0].url)()
    assert "accept-encoding" not in places[0].next().answer().headers
    reply.result(PATIENCE_S)


def test_a_try_that_is_refused_leaves_its_connection_so_that_a_balancer_chooses_again(places, agent):
    reply, refusal = agent(places[0].url)(), json.dumps({"error": {"code": "worker_fenced"}}).encode()
    assert places[0].next().answer(refusal, 503, connection=b"keep-alive").is_left()
    places[0].next().answer()
    assert reply.result(PATIENCE_S).status_code == 200


@pytest.mark.parametrize("scheme", ["https", "HTTPS"])
def test_a_spare_that_speaks_https_gets_no_plain_request(places, agent, monkeypatch, scheme):
    own, spare = places
    monkeypatch.setenv("ROLLBOOK_URL", spare.url.replace("http", scheme))
    reply = agent(own.url)()
    own.next().drop(), own.next().answer()
    assert reply.result(PATIENCE_S).status_code == 200 and not spare.connections


def test_an_agent_under_exec_is_given_no_spares_by_which_to_go_past_the_relay(monkeypatch):
    monkeypatch.setenv("ROLLBOOK_URL", "http://spare:8400")
    assert "ROLLBOOK_URL" not in command.environment(Caller("http://own/r/r", "k", "", "", False), 1)
