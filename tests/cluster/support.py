"""What the tests of this folder share."""

import json
import sqlite3
import subprocess
from contextlib import closing, suppress
from hashlib import sha256
from http.client import HTTPException

import openai
import pytest

from rollbook import Rollbook
from rollbook.adapters.control_store import checksums
from rollbook.adapters.control_store.sqlite import COPIES
from rollbook.client import paused, rolling
from rollbook.core.facts import Aligned
from rollbook.core.shard.storage import frames
from tests.support.cluster import ROLLBOOK, Host
from tests.support.scene import RETRY
from tests.support.waiting import until


def command(cluster, *words, status=0, stdin=""):
    line = [ROLLBOOK, *words, "--dir", cluster.dir]
    done = subprocess.run(line, capture_output=True, text=True, input=stdin)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout.splitlines()


def outcomes(deletions):
    return {each.name: each.reason or each.state for each in deletions}


def samples(agent):
    """Each trained call's proof, and why each of the others is left out."""
    body = agent.cluster.get(f"/v1/rollouts/{agent.rollout}/samples").body
    *lines, end = map(json.loads, body.splitlines())
    trained = {span["call"]: span["proof"] for line in lines for span in line["spans"] if span["trained"]}
    return trained, {each["call"]: each["reason"] for each in end["left_out"]}


def persistent_turn(agent):
    """One turn, retried as an SDK would retry it."""
    attempts = []

    def attempt():
        with suppress(OSError, HTTPException):
            attempts.append(None)
            answer = attempts[-1] = agent.ask(RETRY if len(attempts) > 1 else None)
            return answer.status != 503
        return False

    until(attempt, lambda: f"a reply: {attempts[-1]}")
    agent.take(attempts[-1])
    return attempts[-1]


def take_when_possible(checkpoint):
    """A lost worker refuses checkpoints until it has been fenced, and for no longer."""

    def taken():
        answer = checkpoint.prepare()
        answer = checkpoint.commit() if answer.status == 200 else answer
        assert answer.status == 200 or answer.json["reason"] in ("worker_unreachable", "ledger_unavailable")
        return answer.status == 200

    until(taken, lambda: f"a commit: {checkpoint.show()}")
    return checkpoint


def operate(cluster, *words, code=0):
    command = [ROLLBOOK, "host", *words, "--dir", cluster.dir, "--json"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.returncode == code, done.stderr + cluster.logs()
    return done.stderr if code else {host["name"]: host for host in json.loads(done.stdout)["hosts"]}


def described(cluster, name):
    def find():
        entries = json.loads((cluster.dir / "cluster.json").read_text())["hosts"]
        return next((Host(entry) for entry in entries if entry["name"] == name), None)

    return until(find, f"{name} in cluster.json")


def column(hosts, key):
    return {name: host[key] for name, host in hosts.items()}


def snapshots(count, salt="", width=8):
    return {f"task-{n:0{width}}": sha256(f"{salt}{n}".encode()).hexdigest() for n in range(count)}


def control_db(cluster):
    [path] = cluster.dir.rglob("control.db")
    return closing(sqlite3.connect(path, isolation_level=None))


def largest_record(cluster):
    with control_db(cluster) as db:
        rows = db.execute("SELECT key, value FROM item WHERE key LIKE 'checkpoint/%'")
        return max(len(checksums.unwrap(key, value, COPIES)) for key, value in rows)


def turn(run, rollout, history=(), model="policy", **more):
    """The reply's id, and the history after it."""
    messages = [*history, {"role": "user", "content": f"Step {len(history)}."}]
    with openai.OpenAI(base_url=run.book.base_url(rollout), api_key=run.book.key(rollout)) as agent:
        steering = {"stub": {"tool_calls": 0, "reasoning": False, "tokens": 10}}
        reply = agent.chat.completions.create(
            model=model, messages=messages, user=rollout, extra_body=steering, **more
        )
    return reply.id, [*messages, {"role": "assistant", "content": reply.choices[0].message.content}]


def trained(agent):
    *samples, _ = agent.cluster.get(f"/v1/rollouts/{agent.rollout}/samples").body.splitlines()
    return {call for sample in samples for call in json.loads(sample)["calls"]}


def aligned(log):
    serial = 0
    with suppress(frames.BadFrame):  # Its end may be half written.
        for frame in frames.split(log.read_bytes(), 0):
            serial = max([serial, *(fact.serial for fact in frame.facts if type(fact) is Aligned)])
    return serial


def recover(cluster, *options):
    command = [ROLLBOOK, "recover", "--config", cluster.dir / "rollbook.toml", *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


@pytest.fixture
def book(scene, monkeypatch):
    """With no live rollout of an earlier test, for which a roll would wait."""
    monkeypatch.setattr(rolling, "RETRY_S", 0.01)
    monkeypatch.setattr(paused, "RETRY_S", 0.01)
    book = Rollbook.from_dir(scene.cluster.dir)
    book.open(name := scene.checkpoint().name)
    for each in book.uncut(name):
        book.cancel(each.rollout)
    book.abort(name)
    yield book
    if roll := book.status().roll:
        book.abort(roll.name)


def begun(scene, count):
    agents = scene.agents(count)
    for agent in agents:
        agent.turn()
    return agents
