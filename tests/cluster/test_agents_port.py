"""Sandboxes outside the cluster: the port with the agents' routes alone, and the public URL."""

import socket
import subprocess
import time
from types import SimpleNamespace

import pytest

from rollbook import Rollbook
from rollbook.config import Config, Host
from rollbook.host.agent_ports import AgentPorts
from rollbook.server.calls.signpost import Signpost
from tests.agent.relays import relayed
from tests.support.cluster import running_cluster
from tests.support.http import bearer, fetch
from tests.support.ports import port_block

ASK = {"model": "m", "messages": [{"role": "user", "content": "Hi"}], "stub": {"latency_s": 0}}


def config_with(**settings):
    return Config("t" * 32, [Host("h0")], ["http://127.0.0.1:1/v1"], **settings)


def test_agents_get_the_public_url_and_nothing_but_their_own_routes_there(tmp_path):
    with port_block() as port:
        public = f"http://localhost:{port}"
        options = ["--agents-port", port, "--public-url", f"{public}/"]
        with running_cluster(tmp_path / "run", hosts=1, workers=1, options=options) as cluster:
            book = Rollbook.from_dir(cluster.dir)
            url, key = book.base_url("r", timeline=1), bearer(book.key("r"))
            assert url == f"{public}/t/1/r/r/v1"
            calls = [fetch("POST", f"{url}/chat/completions", ASK, key).ok()["id"]]
            with relayed(book, "s", public) as at:
                calls.append(
                    fetch("POST", f"{at}/r/s/v1/chat/completions", ASK, bearer(book.key("s"))).ok()["id"]
                )
            assert [row.id for rollout in "rs" for row in book.calls(rollout)] == calls
            assert fetch("GET", f"{url}/workers", None, key).json == {"workers": [], "absent": []}
            assert fetch("GET", f"{url}/workers", None, bearer("wrong")).status == 401
            assert fetch("GET", f"{url}/models", None, key).ok() and fetch("GET", f"{public}/readyz").ok()
            for path in "/", "/v1/status", "/v1/checkpoints", "/metrics", "/healthz":
                there = [
                    fetch("GET", at + path, None, bearer(cluster.token))
                    for at in (cluster.workers[0], public)
                ]
                assert [each.status for each in there] == [200, 404], path


@pytest.mark.parametrize(
    "settings",
    [
        {"public_url": "rollbook.example.org"},
        {"public_url": "https://rollbook.example.org/v1"},
        {"public_url": "https://user:secret@rollbook.example.org"},
        {"agents_port": 8402},
        {"agents_port": 65535},
    ],
)
def test_a_wrong_setting_is_named(settings):
    with pytest.raises(ValueError, match=next(iter(settings))):
        config_with(**settings)


@pytest.mark.parametrize(
    ("headers", "early"),
    [
        ({"host": "Rollbook.example.org"}, True),
        ({"host": "h0:8400", "x-forwarded-for": "10.0.0.9", "x-stainless-retry-count": "1"}, True),
        ({"host": "h0:8400", "x-forwarded-for": "10.0.0.9", "x-stainless-retry-count": "0"}, False),
        ({"host": "h0:8400", "x-stainless-retry-count": "1"}, False),
        ({}, False),
    ],
)
def test_a_stream_gets_its_keep_alives_early_only_where_a_balancer_may_cut_it(headers, early):
    config = config_with(public_url="https://rollbook.example.org")
    worker = SimpleNamespace(process=None, has_successor=False)
    assert Signpost(config, worker, "http://h0:8400").may_be_cut_off(headers) == early


@pytest.mark.parametrize("public_url", ["https://lb", "https://LB:443/"])
@pytest.mark.parametrize(("host", "early"), [("lb", True), ("lb:443", True), ("lb:80", False)])
def test_the_public_url_is_known_with_its_default_port_or_without(public_url, host, early):
    worker = SimpleNamespace(process=None, has_successor=False)
    signpost = Signpost(config_with(public_url=public_url), worker, "http://h0:8400")
    assert signpost.may_be_cut_off({"host": host}) == early


@pytest.mark.parametrize(("retry", "early"), [("0", False), ("1", True), (None, True)])
def test_in_a_restart_a_stream_that_can_be_retried_does_not_begin_early(retry, early):
    """Or a lone host would never come to a moment with no stream to wait for."""
    worker = SimpleNamespace(process=None, has_successor=True)
    signpost = Signpost(config_with(public_url="https://lb"), worker, "http://h0:8400")
    headers = {"host": "lb"} | ({"x-stainless-retry-count": retry} if retry else {})
    assert signpost.may_be_cut_off(headers) == early


@pytest.mark.parametrize(("address", "listen"), [("fd00::1", "::"), ("10.0.0.1", "0.0.0.0")])
def test_a_host_listens_on_the_family_of_the_clusters_addresses(address, listen):
    assert Config("t" * 32, [Host("h0", address)], ["http://127.0.0.1:1/v1"]).listen == listen


def test_the_agents_port_stays_open_between_two_workers():
    with port_block() as own, port_block() as agents:
        ports = AgentPorts(config_with(listen="127.0.0.1", port=own, agents_port=agents), "h0")
        ports.hold(0)
        with ports.take(0), socket.socket() as client:
            assert client.connect_ex(("127.0.0.1", agents)) == 0


def test_no_connection_to_an_agents_port_is_refused_through_restarts_in_place(tmp_path):
    with port_block() as port:
        options = ["--agents-port", port]
        with running_cluster(tmp_path / "run", hosts=1, workers=2, options=options) as cluster:
            [host] = cluster.hosts
            node = [*host._command[: host._command.index("node")], "node", "--host", host.name]
            urls = [f"http://127.0.0.1:{each}/r/r/v1/chat/completions" for each in (port, port + 1)]
            for _ in range(2):  # The second hands over sockets that were themselves handed over.
                with subprocess.Popen(
                    [*node, "--config", cluster.dir / "rollbook.toml", "--restart"]
                ) as restart:
                    while restart.poll() is None:
                        for each in port, port + 1:
                            socket.create_connection(("127.0.0.1", each)).close()
                        time.sleep(0.05)
                assert restart.returncode == 0
                for url in urls:
                    fetch("POST", url, ASK, bearer(cluster.token)).ok()
