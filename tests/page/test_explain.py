"""`rollbook explain`, `rollout show` and `status --watch`, held against what the checkpoints really list."""

import json
import signal
import subprocess

import pytest

from rollbook import Rollbook
from tests.support.cluster import ROLLBOOK, health
from tests.support.http import bearer, fetch
from tests.support.scene import RETRY
from tests.support.waiting import PATIENCE_S, until


def explain(scene, call, checkpoint=None):
    query = f"?checkpoint={checkpoint.name}" if checkpoint else ""
    return scene.cluster.get(f"/v1/calls/{call}{query}").ok()


def reason(scene, call, checkpoint):
    verdict = explain(scene, call, checkpoint)["checkpoint"]
    assert verdict["holds"] == (call in checkpoint.kinds())
    return verdict["reason"]


def seen(scene, call):
    return [(each["worker"], each["what"]) for each in explain(scene, call)["sightings"]]


def two_workers(scene):
    return [(url, health(url)["worker"]) for url in scene.cluster.workers[:2]]


def only_call(agent):
    [call] = until(agent.rows, "the call to arrive")
    return call


def run(scene, *arguments):
    command = [ROLLBOOK, *arguments, "--dir", scene.cluster.dir]
    return subprocess.run(command, capture_output=True, text=True)


def test_each_way_into_or_out_of_a_checkpoint(scene):
    early, stays, leaves, slow, late = scene.agents(5)
    delivered, generating = early.turn(), slow.generating()
    checkpoint = scene.checkpoint()
    staying, leaving = checkpoint.hold(stays, leaves)
    waiting = late.send()
    only_call(late)
    assert "held until" in explain(scene, only_call(stays))["summary"]
    assert explain(scene, delivered, checkpoint)["checkpoint"]["reason"] == "not_committed"
    leaving.close()
    leaves.wait_for_fates("abandoned")
    checkpoint.commit().ok()
    assert reason(scene, only_call(slow), checkpoint) == "carried"
    slow.let_generate()
    calls = [delivered, staying.answer().id, only_call(leaves), generating.answer().id, waiting.answer().id]
    for agent in slow, late:
        agent.wait_for_fates("delivered")

    reasons = [reason(scene, call, checkpoint) for call in calls]
    assert reasons == ["delivered", "held", "abandoned", "carried", "after_close"]
    why = explain(scene, calls[2], checkpoint)["checkpoint"]["why"]
    assert "held in a pause" in why and "its client left" in why
    following = scene.checkpoint().take()
    assert [reason(scene, call, following) for call in calls] == [
        "abandoned" if call == calls[2] else "delivered" for call in calls
    ]
    firsts = [explain(scene, call)["first_checkpoint"] for call in calls]
    assert firsts == [checkpoint.name, checkpoint.name, None, following.name, following.name]


def test_a_carried_call_that_is_abandoned_later_was_still_carried(scene):
    agent = scene.agent()
    exchange, checkpoint = agent.generating(), scene.checkpoint().take()
    exchange.close()
    agent.wait_for_fates("abandoned")
    assert reason(scene, only_call(agent), checkpoint) == "carried"


def test_it_names_the_worker_whose_retry_or_request_abandoned_a_call(scene):
    (here, first), (there, second) = two_workers(scene)
    retried, cancelled = scene.agents(2)
    retried.generating(at=here)
    cancelled.generating(at=here)
    calls = only_call(retried), only_call(cancelled)
    retried.generating(RETRY, at=there)
    cancelled.tell("cancel", at=there).ok()
    assert seen(scene, calls[0]) == [(first, "arrived"), (second, "retried")]
    assert seen(scene, calls[1]) == [(first, "arrived"), (second, "cancelled")]


def test_a_cut_off_call_that_another_worker_replays_after_the_checkpoint(scene):
    (here, first), (there, second) = two_workers(scene)
    agent = scene.agent()
    exchange, call = agent.being_sent(at=here)
    exchange.reset()
    agent.wait_for_fate(call, "abandoned")
    checkpoint = scene.checkpoint().take()
    assert agent.delivered(at=there).id == call
    assert reason(scene, call, checkpoint) == "unconfirmed"
    assert [worker for worker, _ in seen(scene, call)] == [first, first, second, second]
    assert [what for _, what in seen(scene, call)][:3] == ["arrived", "cut_off", "replay"]


def test_restores_and_deletions(own_scene):
    scene = own_scene
    held, lost, done = scene.agents(3)
    ended = done.turn()
    done.tell("finish").ok()
    base = scene.checkpoint()
    [exchange] = base.hold(held)
    base.commit().ok()
    owed, discarded = exchange.answer().id, lost.turn()
    undone = scene.checkpoint().take()
    base.restore().ok()
    scene.cluster.request("DELETE", f"/v1/rollouts/{done.rollout}").ok()
    after = scene.checkpoint().take()

    assert [explain(scene, call)["fate"] for call in (owed, discarded, ended)] == [
        "owed",
        "discarded",
        "deleted",
    ]
    assert [reason(scene, owed, each) for each in (base, undone, after)] == ["held", "delivered", "owed"]
    assert [reason(scene, discarded, c) for c in (base, undone, after)] == [
        "after_close",
        "delivered",
        "discarded",
    ]
    assert [reason(scene, ended, each) for each in (base, after)] == ["delivered", "deleted"]
    assert scene.cluster.get(f"/v1/calls/{discarded}?include=messages").ok()["reply"] is None
    assert held.delivered().id == owed and reason(scene, owed, after) == "owed"
    [cut] = scene.cluster.get(f"/v1/rollouts/{held.rollout}/tree").ok()["cuts"]
    assert cut == {"after": owed, "first": base.name, "last": after.name, "checkpoints": 2}


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("chat/completions", {"messages": [{"role": "user", "content": "Hi."}]}),
        ("messages", {"messages": [{"role": "user", "content": "Hi."}], "max_tokens": 999}),
        ("responses", {"input": "Hi."}),
    ],
)
def test_an_id_alone_finds_a_call_of_any_dialect_after_its_rollout_has_ended(scene, path, body):
    agent = scene.agent()
    url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1/{path}"
    call = fetch("POST", url, {"model": "stub", **body}, bearer(scene.cluster.token)).ok()["id"]
    agent.tell("finish", last_call=call).ok()
    found = Rollbook.from_dir(scene.cluster.dir).explain(call, messages=True)
    assert (found.rollout, found.fate) == (agent.rollout, "delivered") and len(call) <= 60
    assert "Hi." in json.dumps(found.request) and found.reply["role"] == "assistant"


def test_a_tree_and_an_explanation_say_what_the_samples_train_on(scene):
    agent, book = scene.agent(), Rollbook.from_dir(scene.cluster.dir)
    lost, agent.fields["stub"] = agent.cut_off(), {"vary": True}
    calls = [lost, agent.delivered().id, agent.turn(), agent.turn(), agent.turn()]
    assert book.tree(agent.rollout).metadata == {}
    agent.tell("finish", last_call=calls[3], metadata={"reward": 1}).ok()
    tree = book.tree(agent.rollout)
    for shown in tree.calls, map(book.explain, calls):
        assert [(call.trained, call.proof, call.left_out) for call in shown] == [
            (False, None, "abandoned"),
            (False, None, "superseded"),
            (True, "quoted", None),
            (True, "acked", None),
            (False, None, "unproven"),
        ]
    [sample] = book.samples(agent.rollout)
    assert (sample.calls, sample.metadata) == (calls[2:4], tree.metadata)
    printed = run(scene, "rollout", "show", agent.rollout).stdout
    assert printed.index("no, superseded") < printed.index("yes, quoted") < printed.index("yes, acked")


def test_the_commands(scene):
    agent = scene.agent()
    first, checkpoint, second = agent.turn(), scene.checkpoint().take(), agent.turn()
    inside = run(scene, "explain", first, "--checkpoint", checkpoint.name)
    outside = run(scene, "explain", second, "--checkpoint", checkpoint.name, "--rollout", agent.rollout)
    assert (inside.returncode, outside.returncode) == (0, 3)
    assert inside.stdout.startswith(f"It is in checkpoint {checkpoint.name}") and first in outside.stdout
    assert json.loads(run(scene, "explain", second, "--json").stdout)["checkpoint"]["reason"] == "after_close"
    shown = run(scene, "rollout", "show", agent.rollout).stdout
    assert shown.index(first) < shown.index(f"checkpoint {checkpoint.name}") < shown.index(second)
    for arguments, message in [
        (["explain", first[:20]], "not a whole call id"),
        (["explain", first[:-1] + "01"[first[-1] == "0"]], "has no call"),
        (["explain", first, "--checkpoint", "nowhere"], "No checkpoint"),
        (["rollout", "show", "nobody"], "has no call"),
    ]:
        result = run(scene, *arguments)
        assert result.returncode == 1 and message in result.stderr


def test_watching_follows_a_pause_and_its_stall_is_recorded(scene):
    command = [ROLLBOOK, "status", "--watch", "--json", "--dir", scene.cluster.dir]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watcher:
        try:
            lines = map(json.loads, watcher.stdout)
            assert next(lines)["gate"]["reopens_in_s"] is None
            checkpoint = scene.checkpoint()
            checkpoint.prepare(pause_limit_s=25).ok()
            gates = (line["gate"] for line in lines)
            gate = next(gate for gate in gates if gate["reopens_in_s"] and gate["age_s"] > 0.5)
            stall = checkpoint.commit().ok()["stall"]
        finally:
            watcher.send_signal(signal.SIGINT)
        assert watcher.wait(PATIENCE_S) == 0
    assert 0 < gate["reopens_in_s"] < 24.5
    assert stall["closed_s"] >= gate["age_s"] and stall["prepare_s"] > 0 and stall["commit_s"] > 0
