"""Servers of different models are never pooled."""

import json
import subprocess
from contextlib import ExitStack

import pytest
from aiohttp import web

from rollbook.config import ConfigError, load
from rollbook.core.worker.engines import Case, Judge
from rollbook.host.model_servers import require_right_samples
from rollbook.stub import LogNormal, Model
from rollbook.stub.server import make_app
from tests.operations.support import doctor, said
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch
from tests.support.ports import port_block
from tests.support.threaded import serving
from tests.support.waiting import until


class Named:
    """Like SGLang, it answers whichever model a call asks for. With no name, it is still loading."""

    def __init__(self, name):
        self.name, self.url, self.calls = name, None, 0

    @web.middleware
    async def handle(self, request, handler):
        if not self.name:
            return web.Response(status=503)
        if request.path == "/v1/models":
            return web.json_response({"data": [{"id": self.name}]})
        self.calls += "Fix it." in await request.text()
        return await handler(request)


@pytest.fixture
def servers():
    with ExitStack() as stack:
        both = Named("policy"), Named("judge")
        for each in both:
            app = make_app(Model(latency_s=LogNormal(0, 0)))
            app.middlewares.append(each.handle)
            each.url = f"{stack.enter_context(serving(app))}/v1"
        yield both


def test_the_doctor_and_the_start_refuse_them(servers, tmp_path):
    named = [f"--upstream={each.url}" for each in servers]
    assert "serves 'judge'" in said(doctor(*named, exits=1), "servers")
    with port_block() as port:
        command = [ROLLBOOK, "up", f"--dir={tmp_path / 'run'}", f"--port={port}", *named]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and "no model in common" in done.stderr


def node_file(tmp_path, urls, port):
    path = tmp_path / "rollbook.toml"
    path.write_text(
        f'dir = "{tmp_path}/data"\nupstreams = {json.dumps(urls)}\nport = {port}\nlisten = "127.0.0.1"\n'
        f'token = "{"t" * 32}"\ncontrol = "sqlite"\nsqlite = "control.db"\n'
        '[[hosts]]\nname = "h0"\naddress = "127.0.0.1"\n'
    )
    path.chmod(0o600)
    return path


def test_a_node_refuses_them(servers, tmp_path):
    with port_block() as port:
        file = node_file(tmp_path, [each.url for each in servers], port)
        command = [ROLLBOOK, "node", f"--config={file}", "--host=h0"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and "no model in common" in done.stderr, done.stderr


def test_a_node_starts_beside_a_server_that_is_down_and_asks_again_only_of_another_list(servers, tmp_path):
    (_, judge), urls = servers, [each.url for each in servers]
    with port_block() as port:
        config = load(node_file(tmp_path, [*urls, f"http://127.0.0.1:{port}/v1"], port))
        for name in None, "judge":
            judge.name = name
            require_right_samples(config, tmp_path)
        with pytest.raises(ConfigError, match="no model in common"):
            require_right_samples(load(node_file(tmp_path, urls, port)), tmp_path)


def test_one_that_comes_up_later_gets_no_call_and_cannot_be_listed_again(servers, tmp_path):
    (policy, judge), urls = servers, [each.url for each in servers]
    judge.name = None
    with running_cluster(tmp_path / "run", hosts=1, upstreams=urls) as cluster:

        def send(method, path, body=None):
            return fetch(method, cluster.workers[0] + path, body, bearer(cluster.token))

        def call(rollout):
            body = {"model": "policy", "messages": [{"role": "user", "content": "Fix it."}]}
            return send("POST", f"/r/{rollout}/v1/chat/completions", body)

        judge.name = "judge"
        until(lambda: b"judge" in send("GET", "/v1/engines").body, "the watcher's verdict")
        refused = call("r")
        assert refused.status == 503 and b"no model in common" in refused.body
        assert send("PUT", "/v1/engines", {"upstreams": urls}).status == 400
        send("PUT", "/v1/engines", {"upstreams": urls[:1]}).ok()
        until(lambda: send("GET", "/v1/engines").ok()["health"][0]["state"] == "ok", "the verdict to end")
        call("r").ok()
    assert (policy.calls, judge.calls) == (1, 0)


@pytest.mark.parametrize(
    "listings, barred",
    [
        (["p p p", "p p j"], "..x"),
        (["p p p", "j j p"], "xx."),
        (["p p p", "p j j", "j j j"], "..."),
        (["p,lora p -"], "..."),
        (["- - j", "p - j"], "x.x"),
    ],
)
def test_the_model_that_all_servers_had_stays_and_with_none_all_are_barred(listings, barred):
    judge, cases = Judge(300), [Case(url) for url in "abc"]
    for listing in listings:
        for case, names in zip(cases, listing.split(), strict=True):
            case.models = () if names == "-" else tuple(names.split(","))
        verdicts = judge.verdicts(cases, 0)
    assert "".join(".x"[each.barred] for each in verdicts) == barred
