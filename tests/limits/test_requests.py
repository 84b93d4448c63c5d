"""Past each limit, on a real cluster whose workers run under a memory cap."""

import gzip
import json
import os
import resource
import signal
import socket
import zlib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
import zstandard

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.wire import rows
from rollbook.wire.chat import history_in
from rollbook.wire.engine_answer import read_generation
from tests.support.cluster import health
from tests.support.http import Exchange, bearer, fetch
from tests.support.scene import RETRY, Scene
from tests.support.waiting import until
from tests.wire.samples import answer

CAP = 1536 * limits.MIB
BUDGET = CAP // limits.CAP_SHARE
PATHS = ["chat/completions", "responses", "messages"]


@pytest.fixture(scope="module")
def capped(start_scene):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_scene(hosts=1, workers=2) as scene:
        cluster = scene.cluster
        resource.prlimit(cluster.hosts[0].pid, resource.RLIMIT_AS, (CAP, CAP))
        for worker in cluster.workers:  # Their successors inherit the cap.
            pid = health(worker)["pid"]
            os.kill(pid, signal.SIGTERM)
            until(lambda w=worker, old=pid: (health(w) or {"pid": old})["pid"] != old, "a new worker")
        yield scene


@pytest.fixture
def scene(capped):
    """Whatever a test sends, no worker restarts or is fenced, and a checkpoint goes through afterwards."""
    scene = Scene(capped.cluster, capped.upstream)
    before = [health(worker) for worker in scene.cluster.workers]
    yield scene
    scene.hang_up()
    scene.leave_cluster_idle()
    assert [health(worker) for worker in scene.cluster.workers] == before
    assert "no longer counts" not in scene.cluster.logs()
    scene.checkpoint().take()


def request(path, messages='"Hello"', count=1, extra="null"):
    listed = ",".join([f'{{"role":"user","content":{messages}}}'] * count)
    key = "input" if path == "responses" else "messages"
    return f'{{"model":"stub","x":{extra},"{key}":[{listed}]}}'.encode()


def post(agent, path, body, headers=None):
    url = f"{agent.cluster.workers[0]}/r/{agent.rollout}/v1/{path}"
    return fetch("POST", url, body, bearer(agent.cluster.token) | (headers or {}))


def begin(agent, length, sent):
    """A client that has sent only the start of its body."""
    where = urlsplit(agent.cluster.workers[0])
    client = socket.create_connection((where.hostname, where.port), timeout=60)
    head = f"POST /r/{agent.rollout}/v1/chat/completions HTTP/1.1\r\nHost: x\r\nContent-Length: {length}\r\n"
    client.sendall(f"{head}Authorization: Bearer {agent.cluster.token}\r\n\r\n".encode() + sent)
    agent.scene.exchanges.append(client)
    return client


def nested(depth):
    return "[" * depth + "]" * depth


TOO_MUCH = {
    "bytes": (lambda path: request(path, f'"{"x" * limits.BODY_BYTES}"'), 413, "request_too_large"),
    "nesting": (lambda path: request(path, extra=nested(limits.NESTING)), 400, "invalid_request"),
    "recursion": (lambda path: request(path, extra=nested(10**5)), 400, "invalid_request"),
    "turns": (lambda path: request(path, count=limits.TURNS + 1), 400, "too_many_turns"),
    "values": (lambda path: request(path, extra=f"[{'0,' * limits.VALUES}0]"), 413, "request_too_complex"),
    "commas": (lambda path: request(path, f'"{"," * (limits.COMMAS + 1)}"'), 413, "request_too_complex"),
    "brackets": (lambda path: request(path, extra=f"[{'[],' * 20_000_000}0]"), 413, "request_too_complex"),
}


@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("what", TOO_MUCH)
def test_too_much_is_refused_in_the_dialects_shape_and_leaves_no_row(scene, path, what):
    make, *error = TOO_MUCH[what]
    agent = scene.agent()
    answer = post(agent, path, make(path))
    assert list(answer.error) == error
    assert (answer.json.get("type") == "error") == (path == "messages")
    assert agent.rows() == {}


@pytest.mark.parametrize("path", PATHS)
def test_a_request_at_the_limits_is_served(scene, path):
    body = request(path, count=limits.TURNS, extra=nested(limits.NESTING - 1))
    assert post(scene.agent(), path, body).status == 200


def test_a_request_of_40_mib_is_served(scene):
    assert scene.agent(x="x" * 40 * limits.MIB).delivered().status == 200


@pytest.mark.parametrize(
    ("coding", "compress"),
    [("gzip", gzip.compress), ("deflate", zlib.compress), ("zstd", zstandard.compress)],
)
def test_a_compressed_body_is_limited_by_what_it_becomes(scene, coding, compress):
    agent, header = scene.agent(), {"Content-Encoding": coding}
    body = compress(request(PATHS[0]))
    assert post(agent, PATHS[0], body[:-5], header).error[0] == 400
    assert post(agent, PATHS[0], b"plain", header).error[0] == 400
    assert post(agent, PATHS[0], compress(bytes(limits.BODY_BYTES + 1)), header).error[0] == 413
    assert post(agent, PATHS[0], body, {"Content-Encoding": "rot13"}).error[0] == 415
    assert agent.rows() == {}
    assert post(agent, PATHS[0], body, header).status == 200


def test_a_small_body_that_would_inflate_past_the_cap_is_refused(scene):
    packer = zstandard.ZstdCompressor().compressobj()
    body = b"".join([*(packer.compress(bytes(limits.MIB)) for _ in range(2048)), packer.flush()])
    assert post(scene.agent(), PATHS[0], body, {"Content-Encoding": "zstd"}).error[0] == 413


def test_there_is_a_limit_on_tools(scene):
    agent = scene.agent(tools=[{"name": "run"}] * (limits.TOOLS + 1))
    assert agent.ask().error == (413, "request_too_complex")


def test_a_namespace_cannot_multiply_its_description(scene):
    members = [{"name": f"f{n}"} for n in range(5000)]
    tools = [{"type": "namespace", "name": "n", "description": "x" * limits.MIB, "tools": members}]
    assert post(scene.agent(), "responses", {"input": "Hi", "tools": tools}).error[0] == 413


def test_a_history_by_reference_has_the_same_limit(scene):
    agent, previous = scene.agent(), None
    body = {"model": "stub", "input": "Hi", "x": "x" * (limits.BODY_BYTES // 2)}
    for _ in range(2):
        previous = post(agent, "responses", body | {"previous_response_id": previous}).id
    assert post(agent, "responses", {"input": "Hi", "previous_response_id": previous}).error[0] == 413


@pytest.mark.parametrize(
    "message", [f"[{'{},' * 250_000}{{}}]", f'"{"," * 1_500_000}"'], ids=["values", "commas"]
)
def test_a_history_by_reference_may_be_no_more_complex_than_one_spelled_out(message):
    request = b'{"messages":[{"role":"user","content":"Hi","x":%b}]}' % message.encode()
    reply = json.dumps(answer()).encode()
    _, row = rows.pack(request, reply, read_generation(reply), None)
    assert len(history_in([row])) == 2
    with pytest.raises(ApiError) as refusal:
        history_in([row, row])
    assert refusal.value.code == "request_too_complex"


def test_a_promise_of_too_much_is_refused_before_the_body_is_sent(scene):
    assert begin(scene.agent(), 10**12, b"").recv(12) == b"HTTP/1.1 413"


def test_stalled_senders_take_no_room_and_block_no_checkpoint(scene):
    for agent in scene.agents(200):
        begin(agent, 60 * limits.MIB, b'{"messages":')
    agent, checkpoint = scene.agent(x="x" * 8 * limits.MIB), scene.checkpoint()
    call = agent.turn(at=scene.cluster.workers[0])
    assert checkpoint.take().kinds() == {call: "delivered"}


def test_a_runaway_rollout_is_held_to_its_open_calls_and_can_still_retry(scene):
    runaway, other, checkpoint = scene.agent(), scene.agent(), scene.checkpoint()
    scene.upstream.stalled.add(runaway.rollout)
    first, *_ = [runaway.send(seed=n) for n in range(limits.ROLLOUT_OPEN_CALLS)]
    until(lambda: runaway.generated == limits.ROLLOUT_OPEN_CALLS, "every call to reach the model")
    for worker in scene.cluster.workers:
        refusal = runaway.ask(seed=-1, at=worker)
        assert (refusal.error, refusal.headers["Retry-After"]) == ((503, "rollout_busy"), "1")
    assert len(runaway.rows()) == limits.ROLLOUT_OPEN_CALLS

    call = other.turn()
    checkpoint.prepare().ok()
    assert runaway.ask(seed=-1).error == (503, "rollout_busy")
    assert checkpoint.commit().ok()["counts"]["abandoned"] == 0
    assert checkpoint.kinds() == {call: "delivered"}

    retry = runaway.send(RETRY, seed=0)
    assert first.answer().error == (503, "call_replaced")
    runaway.let_generate()
    assert retry.answer().status == 200


def flood(agents, size):
    """Each sends a large call at once. Returns the exchanges that wait, and the codes of the refusals."""
    cluster = agents[0].cluster
    body = request(PATHS[0], extra=json.dumps("x" * size))

    def send(agent):
        url = f"{cluster.workers[0]}/r/{agent.rollout}/v1/{PATHS[0]}"
        return Exchange("POST", url, body, bearer(cluster.token))

    def queued():
        return sum(worker["queued"] for worker in cluster.status()["workers"])

    before = queued()
    with ThreadPoolExecutor(16) as pool:
        exchanges = list(pool.map(send, agents))
    agents[0].scene.exchanges += exchanges

    def accounted_for():
        return queued() - before + sum(each.has_bytes() for each in exchanges) == len(exchanges)

    until(accounted_for, "every call to be queued or refused")
    refused = [each for each in exchanges if each.has_bytes()]
    return [each for each in exchanges if each not in refused], {each.answer().error for each in refused}


def test_a_pause_queues_only_so_many_bytes_and_ordinary_calls_still_fit(scene):
    size, checkpoint, ordinary = 20 * limits.MIB, scene.checkpoint(), scene.agent()
    agents = scene.agents(100)  # More than the cap, in all.
    checkpoint.prepare().ok()
    waiting, refusals = flood(agents, size)
    assert refusals == {(503, "worker_busy")}
    assert 0 < len(waiting) <= BUDGET // size
    waiting.append(ordinary.send(at=scene.cluster.workers[0]))
    assert checkpoint.commit().ok()["counts"]["abandoned"] == 0
    assert {each.answer().status for each in waiting} == {200}
    assert sum(len(agent.rows()) for agent in [*agents, ordinary]) == len(waiting)


def test_one_rollout_gets_only_a_share_of_a_workers_bytes(scene):
    size, checkpoint = 10 * limits.MIB, scene.checkpoint()
    checkpoint.prepare().ok()
    waiting, refusals = flood([scene.agent()] * 30, size)
    assert refusals == {(503, "rollout_busy")}
    assert 0 < len(waiting) <= BUDGET // limits.ROLLOUT_SHARE // size
    assert flood([scene.agent()], size)[1] == set()
    checkpoint.commit().ok()


def test_requests_that_are_slow_to_parse_starve_nobody(scene):
    runaway, other, checkpoint = scene.agent(), scene.agent(), scene.checkpoint()
    body = request(PATHS[0], f"[{'{},' * 100_000}{{}}]")
    clients = [begin(runaway, len(body), body[:-1]) for _ in range(100)]
    for client in clients:
        client.sendall(body[-1:])
    call = other.turn(at=scene.cluster.workers[0])
    assert checkpoint.take().kinds()[call] == "delivered"


def test_a_control_body_has_a_smaller_limit(scene):
    agent = scene.agent()
    assert agent.tell("finish", metadata="x" * limits.CONTROL_BODY_BYTES).error[0] == 413
    assert agent.tell("finish", metadata=json.loads(nested(limits.NESTING))).error[0] == 400
    assert agent.ask().status == 200


@pytest.mark.parametrize("number", [2**63, 2**64, -(2**63) - 1, 10**400])
def test_huge_numbers_stop_no_process(scene, number):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    agent.turn()
    assert agent.ask(prefix=f"/t/{number}").error[0] == 400
    for query in (f"/v1/endings?cursor={number}", f"/v1/samples?timeline={number}"):
        assert scene.cluster.get(query).status in (400, 409, 410), query
    checkpoint.prepare().ok()
    assert checkpoint.commit(epoch=number).status in (400, 409)
    checkpoint.commit().ok()
    assert checkpoint.restore(from_timeline=number).status in (400, 409)
