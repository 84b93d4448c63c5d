"""One table of faults, which the HTTP client, `rollbook exec` and the trainer's client all pass."""

import asyncio
import http.client
import json
import socket
import threading
import time
from contextlib import ExitStack, suppress
from functools import partial

import pytest
from cryptography import x509
from yarl import URL

from rollbook import Rollbook
from rollbook.adapters.net.client_socket import ignore_peer
from rollbook.agent import HttpClient
from rollbook.agent.network import Network
from rollbook.agent.route import Route
from rollbook.config import tls
from rollbook.relay import retrying
from rollbook.relay.caller import Caller, ca_text
from rollbook.relay.door import Relay
from rollbook.relay.following import Following
from rollbook.relay.messages import in_background
from rollbook.relay.workers import KEEP_ALIVE, Cluster
from rollbook.system import connections
from tests.security.support import new_certificates
from tests.support.http import fetch
from tests.support.waiting import PATIENCE_S

SERVED = {"rollout": "r", "state": "live"}
SHORT_PATIENCE_S = 1


def answer(sock, status=200, body=SERVED):
    data = json.dumps(body).encode()
    sock.sendall(
        b"HTTP/1.1 %d X\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%b" % (status, len(data), data)
    )


def refuse(sock, code="worker_quarantined"):
    answer(sock, 503, {"error": {"code": code, "message": "Try another."}})


def hang_up(sock):
    sock.shutdown(socket.SHUT_RDWR)


def after_a_long_try(then, sock):
    time.sleep(SHORT_PATIENCE_S + 0.1)
    then(sock)


@pytest.fixture(scope="module")
def certificates(tmp_path_factory):
    made = {name: new_certificates(tmp_path_factory.mktemp(name) / "tls") for name in ("ours", "foreign")}
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("rollbook.host.certificates.name_for", lambda _: x509.DNSName("localhost"))
        return made | {"names alone": new_certificates(tmp_path_factory.mktemp("names") / "tls")}


@pytest.fixture
def worker(certificates):
    """Its fates befall its calls in turn, and the last is repeated. It answers probes with its list."""

    def start(*fates, certificate="ours", listed=()):
        fates = list(fates)

        def serve(sock):
            with suppress(OSError):
                if not certificate:
                    sock.recv(2**16)
                    answer(sock, 400)
                    return
                context = tls.accepting(certificates[certificate], mutual=False)
                sock = stack.enter_context(context.wrap_socket(sock, server_side=True))
                with sock.makefile("rb") as file:
                    file.readline()
                    is_call = file.read(int(http.client.parse_headers(file).get("content-length", 0)))
                listing = partial(answer, body={"workers": listed})
                (listing if not is_call else fates.pop(0) if fates[1:] else fates[0])(sock)

        def accept():
            with suppress(OSError):
                while True:
                    in_background(serve, stack.enter_context(door.accept()[0]))

        door = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        stack.callback(hang_up, door)
        in_background(accept)
        return f"https://127.0.0.1:{door.getsockname()[1]}"

    with ExitStack() as stack:
        yield start


def by_http_client(urls, ca):
    with HttpClient(urls, ca=ca) as client:
        return client.post(f"{urls[0]}/r/r/v1/messages", json={}, timeout=PATIENCE_S).json()


def by_relay(urls, ca):
    relay = Relay(Following(Caller(f"{urls[0]}/r/r", "k", ca_text(ca), ",".join(urls), False)))
    with socket.create_server(("127.0.0.1", 0)) as door:
        over = threading.Event()
        (thread := threading.Thread(target=relay.serve, args=(door, lambda: not over.is_set()))).start()
        try:
            return fetch("POST", f"http://127.0.0.1:{door.getsockname()[1]}/r/r/v1/messages", b"{}").json
        finally:
            over.set()
            thread.join()


def by_trainer(urls, ca):
    return Rollbook(urls, "a-token", ca=ca).ack("r", "c", timeline=1).as_json()


@pytest.fixture(params=[by_http_client, by_relay, by_trainer])
def ask(request, certificates, monkeypatch):
    for options in connections.KEEP_ALIVE, KEEP_ALIVE:
        monkeypatch.setitem(options, "TCP_USER_TIMEOUT", options["TCP_USER_TIMEOUT"] // 20)
    monkeypatch.setattr("rollbook.agent.background._by_process", started := {})
    yield lambda *urls: request.param(urls, f"{certificates['ours']}/{tls.CA}")
    for each in started.values():
        each.run(each.network.close()).result()
        each.loop.call_soon_threadsafe(each.loop.stop)


FAULTS = {
    "it hangs up": hang_up,
    "its connection is dropped in silence": ignore_peer,
    "it says to try another": refuse,
    "its proxy has lost it": partial(answer, status=502, body="<html>"),
    "its proxy has given up on it": partial(answer, status=504, body="<html>"),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_another_worker_serves_a_request_that_the_first_fails(ask, worker, fault):
    assert ask(worker(FAULTS[fault]), worker(answer)) == SERVED


@pytest.mark.parametrize("certificate", [None, "foreign"])
def test_another_worker_serves_after_a_failed_handshake(ask, worker, certificate):
    assert ask(worker(hang_up, certificate=certificate), worker(answer)) == SERVED


@pytest.mark.parametrize("then", [refuse, hang_up])
def test_a_long_try_renews_the_patience(ask, worker, monkeypatch, then):
    monkeypatch.setattr(retrying, "PATIENCE_S", SHORT_PATIENCE_S)
    assert ask(worker(refuse, partial(after_a_long_try, then), answer)) == SERVED


@pytest.mark.parametrize("ask", [by_http_client, by_relay], indirect=True)
def test_over_https_other_workers_are_found_under_another_spelling(ask, worker):
    listed = []
    listed += worker(refuse, listed=listed), worker(answer)
    assert ask(listed[0].replace("127.0.0.1", "localhost")) == SERVED


def known_to_the_relay(url, ca):
    (cluster := Cluster(Caller(f"{url}/r/r", "k", ca, "", False)))._learn()
    cluster.close()
    return {each.address[1] for each in cluster._everyone()}


def known_to_the_http_client(url, ca):
    async def learn():
        route = Route(network := Network(), URL(url), "/r/r", (), (), ca)
        [own] = [each for each in await route._everyone() if each.address == "127.0.0.1"]
        route._learn_siblings(own)
        await asyncio.gather(*network._tasks)
        known = {each.origin.port for each in await route._everyone()}
        await network.close()
        return known

    return asyncio.run(learn())


@pytest.mark.parametrize("certificate", ["ours", "names alone"])
@pytest.mark.parametrize("known_to", [known_to_the_relay, known_to_the_http_client])
def test_listed_addresses_count_only_if_the_certificate_has_them(worker, certificates, known_to, certificate):
    """Or two untrusted workers in a row would make a short outage final."""
    listed = []
    listed += (worker(answer, certificate=certificate, listed=listed) for _ in range(2))
    url, ca = listed[0].replace("127.0.0.1", "localhost"), ca_text(f"{certificates[certificate]}/{tls.CA}")
    assert len(known_to(url, ca)) == (2 if certificate == "ours" else 1)


def test_all_have_the_same_socket_options():
    assert KEEP_ALIVE == connections.KEEP_ALIVE
