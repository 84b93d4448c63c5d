"""New rollouts go on from one reply of another."""

import json
import subprocess
import sys
from pathlib import Path

import openai
import pytest
from typer.testing import CliRunner

from rollbook import AsyncRollbook, RequestRejected, Rollbook
from rollbook.cli.main import app
from rollbook.client import ForkedFrom
from rollbook.client.export import read
from tests.cluster.token_loop import Loop, either_route
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.dialects import DIALECTS
from tests.support.http import bearer, fetch
from tests.support.samples import exactly, from_json
from tests.support.scene import RETRY, Agent, Scene
from tests.support.sdks import sdk_for

EXAMPLE = Path(__file__).parents[2] / "examples" / "best_of_n.py"


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def states(book, parent, at, *into):
    return [each.state for each in book.fork(parent.rollout, at=at, into=into)]


def copy_of(agent, name, scene=None):
    clone = Agent(scene or agent.scene, name, agent.fields)
    clone.messages = list(agent.messages)
    return clone


def children(book, parent, at, count=1):
    names = [f"{parent.rollout}.{number}" for number in range(count)]
    assert states(book, parent, at, *names) == ["forked"] * count
    return [copy_of(parent, name) for name in names]


def tokens(agent, call):
    row = agent.rows("?include=tokens")[call]
    return row["prompt_token_ids"] + row["token_ids"]


def check_sample(sample, origin, prefix, calls):
    assert sample.token_ids[: len(prefix)].tolist() == prefix and not sample.loss_mask[: len(prefix)].any()
    assert [(span.call, span.trained) for span in sample.spans] == [(call, True) for call in calls]
    assert (sample.forked_from, sample.left_out) == (origin, [])
    assert (sample.split.reason, sample.split.call, sample.split.parent) == ("fork", calls[0], origin.call)


def ask_once(parent, **body):
    cluster = parent.cluster
    url = f"{cluster.next_worker()}/v1/rollouts/{parent.rollout}/fork"
    return fetch("POST", url, body, bearer(cluster.token))


def test_only_the_parent_trains_on_the_prefix(scene, book):
    parent = scene.agent()
    first, at = parent.turn(), parent.turn()
    origin, prefix, kids = ForkedFrom(parent.rollout, at), tokens(parent, at), children(book, parent, at, 12)
    book.finish(parent.rollout, last_call=at)
    for child in kids:
        key = bearer(book.key(child.rollout))  # After any restore, the cluster's token names no one agent.
        calls = [child.turn(headers=key), child.turn(headers=key)]
        assert child.link(calls[0]) == ("verified", at) and list(child.rows()) == calls
        assert tokens(child, calls[1])[: len(prefix)] == prefix
        assert book.finish(child.rollout, last_call="latest").replies == 2
        (sample,) = book.samples(child.rollout)
        check_sample(sample, origin, prefix, calls)
    assert exactly([sample]) == exactly(from_json(scene.cluster, f"/v1/rollouts/{child.rollout}/samples"))
    assert [call.id for call in book.tree(child.rollout).calls] == calls
    (own,) = book.samples(parent.rollout)
    assert (own.calls, own.forked_from) == ([first, at], None) and book.explain(at).rollout == parent.rollout
    endings = {each.rollout: each.forked_from for each in book.endings()}
    assert [endings[each.rollout] for each in (parent, *kids)] == [None, *[origin] * 12]


@pytest.mark.parametrize("dialect", DIALECTS, ids=lambda dialect: dialect.name)
async def test_an_sdk_goes_on_through_forks_of_forks_with_its_marked_tool_calls(scene, dialect):
    book, rollout = AsyncRollbook.from_dir(scene.cluster.dir), scene.agent().rollout
    history, origin, prefix = [{"role": "user", "content": "Fix the failing test."}], None, []
    for _ in range(3):
        calls = []
        async with sdk_for(dialect, book.base_url(rollout).removesuffix("/v1"), book.key(rollout)) as sdk:
            for streamed in False, True:
                call, _, echo = await sdk.ask(history, streamed)
                history, calls = [*history, *echo, {"role": "user", "content": "Go on."}], [*calls, call]
        assert (await book.finish(rollout, last_call=call)).unproven == 0
        (sample,) = await book.samples(rollout)
        if origin:
            check_sample(sample, origin, prefix, calls)
        origin, prefix, rollout = ForkedFrom(rollout, call), sample.token_ids.tolist(), f"{rollout}.a"
        assert [each.state for each in await book.fork(origin.rollout, at=call, into=[rollout])] == ["forked"]
    assert "'ok'" in repr(history), "No tool was called."


def test_a_child_names_the_parents_reply_as_its_previous_response(scene, book):
    def ask(rollout, text, previous=None):
        with openai.OpenAI(base_url=book.base_url(rollout), api_key=book.key(rollout)) as client:
            fields = {"model": "m", "instructions": "Be brief.", "input": text}
            return client.responses.create(**fields, previous_response_id=previous).id

    parent = scene.agent()
    first = ask(parent.rollout, "One.")
    at = ask(parent.rollout, "Two.", first)
    (child,) = children(book, parent, at)
    calls = {each: ask(each.rollout, "Three.", at) for each in (child, parent)}
    ours, theirs = (each.rows("?include=tokens")[call]["prompt_token_ids"] for each, call in calls.items())
    assert ours == theirs
    with pytest.raises(openai.BadRequestError, match="names no reply that was sent"):
        ask(child.rollout, "Two.", first)


@either_route
def test_a_loop_of_token_ids_goes_on_in_a_child(scene, book, route):
    loop = Loop(scene, route)
    loop.turn()
    origin = ForkedFrom(loop.rollout, at := loop.turn())
    prefix, loop.rollout = tokens(loop, at), children(book, loop, at)[0].rollout
    calls = [loop.turn(), loop.turn()]
    book.finish(loop.rollout, last_call=calls[-1])
    check_sample(*book.samples(loop.rollout), origin, prefix, calls)


def test_a_childs_sample_has_the_images_of_its_prefix(scene, book):
    parent, urls = scene.agent(), [f"data:image/png;base64,{text}" for text in ("AAAA", "BBBB")]
    for url in urls:
        parent.messages[-1] = {"role": "user", "content": [{"type": "image_url", "image_url": {"url": url}}]}
        at = parent.turn()
    (child,) = children(book, parent, at)
    book.finish(child.rollout, last_call=child.turn())
    assert [sample.images for sample in book.samples(child.rollout)] == [urls]


def test_a_child_has_nothing_of_its_parent_but_the_prefix_and_the_settings(scene, book):
    parent = scene.agent()
    book.start(parent.rollout, max_calls=3, train=False)
    parent.turn()
    asked, at = parent.messages, parent.turn()
    (child,) = children(book, parent, at)
    parent.turn()
    with pytest.raises(RequestRejected, match=f"which is a call of {parent.rollout}"):
        book.finish(child.rollout, last_call=at)
    for messages in asked, parent.messages, parent.messages[:1]:
        child.messages = messages
        call = child.turn(headers=RETRY)
        assert call not in parent.rows() and child.link(call)[0] != "verified"
    assert child.ask().error == (400, "budget_spent")
    assert [row["train"] for row in child.rows().values()] == [False] * 3


def test_each_child_gets_its_own_answer_and_a_repeat_the_same(scene, book):
    parent, used, cancelled, fresh = scene.agents(4)
    at, later, foreign = parent.turn(), parent.turn(), used.turn()
    book.cancel(cancelled.rollout)
    (child,) = children(book, parent, at)
    names = [each.rollout for each in (child, used, cancelled, parent)]
    assert states(book, parent, at, *names) == ["forked", "taken", "taken", "taken"]
    assert states(book, parent, later, child.rollout) == ["taken"]
    for source, call in (parent, foreign), (parent, "latest"), (parent, parent.cut_off()), (child, at):
        assert states(book, source, call, fresh.rollout) == ["no_source"]
    for gone, due in (parent, "forked"), (child, "taken"):
        book.cancel(gone.rollout)
        book.delete_rollout(gone.rollout)
        assert states(book, parent, at, child.rollout, fresh.rollout) == [due, "no_source"]


def test_bad_input_and_a_pause_are_refused_and_change_nothing(scene, book):
    parent, child = scene.agents(2)
    sound = {"timeline": book.timeline(), "at": parent.turn(), "into": [child.rollout]}
    for change, error in [
        ({"timeline": None}, (400, "invalid_request")),
        ({"timeline": book.timeline() + 1}, (400, "unknown_timeline")),
        ({"at": ""}, (400, "invalid_request")),
        ({"into": []}, (400, "invalid_request")),
        ({"into": child.rollout}, (400, "invalid_request")),
        ({"into": [child.rollout] * 2}, (400, "invalid_request")),
        ({"into": [child.rollout, *map(str, range(64))]}, (400, "invalid_request")),
        ({"into": [child.rollout, "a/b"]}, (400, "invalid_rollout")),
    ]:
        assert ask_once(parent, **sound | change).error == error, change
    with pytest.raises(TypeError, match="list of ids"):
        book.fork(parent.rollout, at=sound["at"], into=child.rollout)
    (checkpoint := scene.checkpoint()).prepare().ok()
    assert ask_once(parent, **sound).error == (503, "checkpoint_open")
    checkpoint.abort().ok()
    assert child.rollout not in scene.checkpoint().take().rollouts()


def test_the_command_prints_each_state(scene):
    parent, child = scene.agents(2)
    command = ["rollout", "fork", parent.rollout, "--at", parent.turn(), "--dir", str(scene.cluster.dir)]
    done = CliRunner().invoke(app, [*command, child.rollout, "--json"])
    assert (done.exit_code, json.loads(done.stdout)) == (0, {"rollout": child.rollout, "state": "forked"})
    done = CliRunner().invoke(app, [*command, "-"], input=f"{child.rollout}\n{parent.rollout}\n")
    assert (done.exit_code, done.stdout.split()) == (3, [child.rollout, "forked", parent.rollout, "taken"])


def test_the_example_goes_on_from_the_best_child_and_trains_on_each_reply_once(scene, book):
    task = scene.agent().rollout
    done = subprocess.run([sys.executable, EXAMPLE, scene.cluster.dir, task], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    samples = {each.rollout: each for each in book.all_samples() if each.rollout.split(".")[0] == task}
    trained = [span.call for each in samples.values() for span in each.spans if span.trained]
    assert sorted(trained) == sorted(call.id for rollout in samples for call in book.calls(rollout))
    parent = task
    for _ in range(3):
        group = [samples[f"{parent}.{number}"] for number in range(4)]
        for each in group:
            origin = ForkedFrom(parent, samples[parent].calls[-1])
            check_sample(each, origin, samples[parent].token_ids.tolist(), each.calls)
        assert len({each.token_ids.tobytes() for each in group}) == 4
        parent = max(group, key=lambda each: each.metadata["reward"]).rollout
    assert len(samples) == 13 and f"best is {parent}," in done.stdout


def test_children_outlive_a_host_their_parent_and_their_cluster(own_scene, upstream, tmp_path):
    book, parent = Rollbook.from_dir(own_scene.cluster.dir), own_scene.agent()
    parent.turn()
    origin = ForkedFrom(parent.rollout, at := parent.turn())
    prefix, host = tokens(parent, at), own_scene.cluster.hosts[0]
    host.kill()
    idle, unused, *done = children(book, parent, at, 8)
    host.restart()
    own_scene.cluster.wait_until_healthy()
    calls = {child.rollout: child.turn() for child in done}
    for rollout, call in calls.items():
        book.finish(rollout, last_call=call)
    for each in parent, unused:
        book.cancel(each.rollout)
    book.delete_rollout(parent.rollout)
    with book.checkpoint("orphans") as attempt:
        pass
    assert attempt.committed.counts.delivered == len(done)
    book.save("orphans", archive := tmp_path / "archive")
    for suffix in "parquet", "jsonl":
        file = tmp_path / f"samples.{suffix}"
        subprocess.run([ROLLBOOK, "export", file, "--archive", archive], check=True)
        exported = read(file).to_pylist()
        assert {row["rollout"]: row["calls"] for row in exported} == {
            id: [call] for id, call in calls.items()
        }
        for row in exported:
            assert json.loads(row["forked_from"]) == {"rollout": parent.rollout, "call": at}
            assert row["token_ids"][: len(prefix)] == prefix and not any(row["loss_mask"][: len(prefix)])

    with running_cluster(tmp_path / "small", hosts=1, workers=1, upstreams=[upstream.url]) as cluster:
        book, scene = Rollbook.from_dir(cluster.dir), Scene(cluster, upstream)
        book.resume(archive)
        (listed,) = book.checkpoint_rollouts("orphans")
        assert (listed.rollout, listed.last_call, listed.forked_from) == (idle.rollout, None, origin)
        calls[idle.rollout] = copy_of(idle, idle.rollout, scene).turn()
        book.finish(idle.rollout, last_call=calls[idle.rollout])
        ended = {each.rollout: each for each in book.follow(wait=False)}
        assert (ended[unused.rollout].forked_from, ended[unused.rollout].samples) == (origin, [])
        for rollout, call in calls.items():
            check_sample(*ended[rollout].samples, origin, prefix, [call])
        scene.hang_up()


def test_the_drill_forks_under_faults():
    options = "--rollouts 40 --play 1.5 --hold 0.5 --processes 1 --workers 1"
    command = [ROLLBOOK, "drill", "run", "tree-search", *options.split()]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
