"""The read-only token reads everything, and does nothing else."""

import importlib
import inspect
import json
import os
import pkgutil
import subprocess
import sys
from collections import defaultdict
from unittest.mock import MagicMock

import pytest
from aiohttp import web

from rollbook import Rollbook, server
from rollbook.client import RequestRejected
from rollbook.client.cluster import Cluster
from rollbook.config import Config, Host
from tests.support.http import bearer, fetch

C, R = "/v1/checkpoints/{checkpoint}", "/v1/rollouts/{rollout}"
READS = {
    *(f"GET {C}{rest}" for rest in ("", "/uncut", "/calls", "/rollouts", "/unconfirmed", "/samples")),
    *(f"GET {R}/{rest}" for rest in ("samples", "calls", "tree", "transcript")),
    "GET /v1/rollouts",
    *(f"GET /v1/{rest}" for rest in ("checkpoints", "samples", "endings", "calls", "calls/{call}", "hosts")),
    *(f"GET /v1/{rest}" for rest in ("weights", "timeline", "claim", "engines", "status", "openapi.json")),
    "POST /v1/endings/repartition",
    "GET /metrics",
    *(f"GET /page/{name}.json" for name in ("status", "checkpoints", "history", "rewards", "losses")),
}
"""Add a route only if it changes nothing, calls no model, and has no key in its answer."""


@pytest.fixture
def token(scene):
    return Rollbook.from_dir(scene.cluster.dir).read_token


def every_route():
    """From each module of the server that adds any, so that a new one cannot be forgotten here."""
    for each in pkgutil.walk_packages(server.__path__, "rollbook.server."):
        if add := getattr(importlib.import_module(each.name), "add_routes", None):
            _, *others = inspect.signature(add).parameters
            add(app := web.Application(), **{name: MagicMock() for name in others})
            for route in app.router.routes():
                methods = ["GET", "POST", "PUT", "DELETE"] if route.method == "*" else [route.method]
                yield from ((method, route.resource.canonical) for method in methods if method != "HEAD")


def test_every_route_refuses_it_unless_it_is_a_listed_read(scene, token):
    call = (agent := scene.agent()).turn()
    names = defaultdict(lambda: "1", rollout=agent.rollout, call=call, host="h0")
    names["checkpoint"] = scene.checkpoint().take().name
    opened, refused = set(), set()
    for method, pattern in every_route():
        url = scene.cluster.next_worker() + pattern.format_map(names)
        if pattern == "/" or (pattern.startswith("/page/") and pattern.endswith((".js", ".css", ".svg"))):
            continue
        assert fetch(method, url).status == 401, url
        answer = fetch(method, url, None, bearer(token))
        if answer.status == (401 if "/r/" in pattern else 403):
            refused.add(f"{method} {pattern}")
        else:
            opened.add(f"{method} {pattern}")
            assert answer.status == 200 or pattern.endswith(("/uncut", "/repartition")), url
            assert answer.status != 401, url
        assert scene.cluster.token.encode() not in answer.body and b"rb1." not in answer.body, url
    assert opened == READS
    assert {f"POST {C}/rewind", "POST /r/{rollout}/v1/messages", "POST /r/{rollout}/v1/probe"} < refused
    assert list(agent.rows()) == [call] and agent.ask().status == 200


def test_neither_it_nor_what_it_signs_calls_a_model(scene, token):
    agent, signer = scene.agent(), Cluster.at(scene.cluster.workers, token)
    signed = signer.new_key(agent.rollout, scene.cluster.status()["cluster"], 1, 1)
    for key in token, token.removeprefix("rb-read-"), signer.key(agent.rollout), signed:
        assert agent.ask(bearer(key)).error == (401, "invalid_api_key")
    assert agent.rows() == {}


def test_python_reads_with_it(scene, token):
    call = (agent := scene.agent()).turn()
    trainer = Rollbook.from_dir(scene.cluster.dir)
    viewer = Rollbook(trainer.urls, token, ca=trainer.ca)
    for change in viewer.key, viewer.cancel, viewer.prepare:
        with pytest.raises(RequestRejected, match="403 read_only"):
            change(agent.rollout)
    trainer.finish(agent.rollout, last_call=call, metadata={"reward": 1})
    assert [row.id for row in viewer.calls(agent.rollout)] == [call]
    assert [sample.metadata for sample in viewer.samples(agent.rollout)] == [{"reward": 1}]
    assert viewer.read_token == token


def test_a_command_prints_it_and_others_take_it(scene, token):
    book, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent()
    call = agent.turn()

    def run(*arguments):
        where = {"ROLLBOOK_URL": book.urls[0], "ROLLBOOK_TOKEN": token, "ROLLBOOK_CA": book.ca}
        command = [sys.executable, "-m", "rollbook", *arguments]
        return subprocess.run(command, env=os.environ | where, capture_output=True, text=True, timeout=60)

    assert run("read-token", "--dir", scene.cluster.dir).stdout == f"{token}\n"
    from_file = run("read-token", "--config", scene.cluster.dir / "rollbook.toml", "--json")
    assert json.loads(from_file.stdout) == {"read_token": token}
    assert call in run("rollout", "show", agent.rollout).stdout
    for change in "key", "cancel":
        done = run("rollout", change, agent.rollout)
        assert (done.returncode, done.stdout) == (1, "") and "read-only" in done.stderr


def test_it_cannot_be_a_clusters_own_token():
    token = Rollbook("127.0.0.1:1", "a cluster's own token").read_token
    with pytest.raises(ValueError, match="read-only"):
        Config(token=token, hosts=[Host(name="h0", address="127.0.0.1")])
