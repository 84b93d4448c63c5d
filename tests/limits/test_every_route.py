"""A crowd on each route, at its limit or past it, neither takes a worker's memory nor stops its loop."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from rollbook.core import limits
from rollbook.core.limits import MIB
from rollbook.server.calls import model_api
from rollbook.server.control_api import openapi
from tests.limits.crowds import growing_by_less_than, send
from tests.support.cluster import health
from tests.support.http import fetch
from tests.support.waiting import until

ALLOWED_MIB = 2 * 128 + 500
"""What the manual says to allow a worker with the smallest buffer."""
STALL_S = 3.0
"""Of the loop's own CPU time. A worker that is silent for so long is evicted."""

CROWD = 32
SLOW = ("verify", "delete")

IDS = [f"{number:0200}" for number in range(1000)]
FULL = limits.CONTROL_BODY_BYTES - 100
BODIES = {
    "hold": lambda: {"rollouts": IDS},
    "reopen": lambda: {"epoch": 1, "rollouts": IDS},
    "release": lambda: {"rollouts": [{"rollout": id, "token": 1} for id in IDS]},
    "rewind": lambda: {
        "timeline": 1,
        "epoch": 1,
        "request_id": "r",
        "rollouts": [{"rollout": id, "life": 1} for id in IDS],
    },
    "checkpoints/delete": lambda: {"names": IDS, "dry_run": True},
    "rollouts/delete": lambda: {"rollouts": IDS, "dry_run": True},
    "cancel": lambda: {"used": [f"{number:x}" for number in range(FULL // 10)]},
    "finish": lambda: {"metadata": [[]] * (FULL // 4)},
    "start": lambda: {"sampling": {"temperature": 1}},
    "verify": dict,
}
LARGE_BODIES = {
    "commit": lambda: {
        "metadata": [0] * (limits.METADATA_BYTES // 3 - 1),
        "without": [f"{number:060}" for number in range(limits.WITHOUT)],
    },
    "repartition": lambda: {"cursors": [None] * (limits.CURSORS_BYTES // 6 - 10), "world": 8},
}


def control_routes():
    paths = openapi.document()["paths"]
    return [(method.upper(), path) for path in paths for method in paths[path] if method != "parameters"]


@pytest.fixture(scope="module")
def scene(start_scene):
    """With a large rollout, large endings, and a checkpoint with large metadata."""
    with start_scene(hosts=1, workers=1) as scene:
        agent = scene.agent(trace="x" * 20 * MIB)
        scene.names = {"rollout": agent.rollout, "call": agent.turn(), "host": "none"}
        agent.ack_all()
        for ended in scene.agents(8):
            ended.turn()
            ended.tell("finish", metadata="x" * FULL).ok()
        (checkpoint := scene.checkpoint()).prepare().ok()
        checkpoint.commit(metadata="x" * 4 * MIB).ok()
        scene.names["checkpoint"] = checkpoint.name
        yield scene


def withstands(scene, crowd, method, path, body):
    worker = scene.cluster.workers[0]
    times = Path(f"/proc/{until(partial(health, worker), 'the worker')['pid']}/schedstat")

    def status(_):
        try:
            return send(scene, method, path, body).answer().status
        except ConnectionError:  # It was refused before its body's end.
            return 413

    def cpu_s():
        return int(times.read_text().split()[0]) / 1e9

    with growing_by_less_than(ALLOWED_MIB, scene), ThreadPoolExecutor(crowd) as pool:
        asked, stall_s = [pool.submit(status, each) for each in range(crowd)], 0
        while not all(each.done() for each in asked):
            before = cpu_s()
            fetch("GET", f"{worker}/readyz")
            stall_s = max(stall_s, cpu_s() - before)
            time.sleep(0.02)
        until(partial(health, worker), "the worker")
    assert stall_s < STALL_S
    return Counter(each.result() for each in asked)


@pytest.mark.parametrize("method, path", control_routes())
def test_a_control_route(scene, method, path):
    def made(bodies):
        return next((json.dumps(make()).encode() for end, make in bodies.items() if path.endswith(end)), None)

    unknown = json.dumps({"unknown": [[]] * (FULL // 4)}).encode()
    body = None if method == "GET" else made(BODIES | LARGE_BODIES) or unknown
    crowd = 3 if len(body or "") > MIB or path.endswith(SLOW) else CROWD
    assert 500 not in withstands(scene, crowd, method, path.format(**scene.names), body)


@pytest.mark.parametrize("path", ["/v1/calls/{call}?include=messages", "/v1/calls?include=reply,tokens"])
def test_a_reading_of_large_rows(scene, path):
    assert withstands(scene, CROWD, "GET", path.format(**scene.names), None)[200]


def test_forks_of_a_large_rollout(scene):
    body = {"timeline": 1, "at": scene.names["call"], "into": IDS[: limits.CHILDREN]}
    assert withstands(scene, 8, "POST", f"/v1/rollouts/{scene.names['rollout']}/fork", body)[200]


@pytest.mark.parametrize("path", [*model_api._DIALECTS, "v1/messages/count_tokens", "v1/receipts", "none"])
def test_an_agents_route(scene, path):
    said = [{"role": "user", "content": "Hi"}] * limits.TURNS
    key = {"v1/responses": "input", "v1/completions": "prompt", "generate": "input_ids"}.get(path, "messages")
    body = {"model": "m", key: [7] * limits.TURNS if key in ("prompt", "input_ids") else said}
    body |= {"x": [[]] * (limits.VALUES - 4 * limits.TURNS), "y": "x" * 60 * MIB}
    assert 500 not in withstands(
        scene, 1, "POST", f"/r/{scene.agent().rollout}/{path}", json.dumps(body).encode()
    )
