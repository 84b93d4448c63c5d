"""The cluster as its users meet it: the official SDK, the trainer's client and the commands."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from rollbook import AsyncRollbook, CheckpointRefused, RequestRejected, Rollbook, TimelineEnded
from rollbook.stub import generate
from tests.cluster.support import command
from tests.support.cluster import ROLLBOOK, health, running_cluster
from tests.support.http import bearer, fetch
from tests.support.scene import RETRY
from tests.support.waiting import until

TOOLS = [{"type": "function", "function": {"name": "bash", "parameters": {"properties": {"cmd": {}}}}}]


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def sdk(book, agent, **options):
    return openai.OpenAI(base_url=book.base_url(agent.rollout), api_key=book.key(agent.rollout), **options)


@pytest.mark.parametrize("style", ["plain", "dumped", "streamed"])
def test_the_openai_sdk_runs_a_tool_loop_as_one_verified_chain(scene, book, style):
    agent, calls = scene.agent(), []
    request = {"model": "stub", "tools": TOOLS, "extra_body": {"stub": {"tool_calls": 2, "reasoning": True}}}
    with sdk(book, agent) as client:
        assert [model.id for model in client.models.list()] == ["stub"]
        for _ in range(3):
            if style == "streamed":
                with client.chat.completions.stream(messages=agent.messages, **request) as stream:
                    completion = stream.get_final_completion()
            else:
                completion = client.chat.completions.create(messages=agent.messages, **request)
            [choice] = completion.choices
            message = choice.message
            generated = scene.upstream.generations[message.content].message
            assert choice.finish_reason == "tool_calls"
            assert [(call.id[:-10], call.function.arguments) for call in message.tool_calls] == [
                (call["id"], call["function"]["arguments"]) for call in generated["tool_calls"]
            ]
            agent.messages.append(message if style == "plain" else message.model_dump())
            agent.messages += [
                {"role": "tool", "tool_call_id": c.id, "content": "ok"} for c in message.tool_calls
            ]
            calls.append(completion.id)
    assert [agent.link(call) for call in calls] == [("root", None), *(("verified", c) for c in calls[:-1])]
    agent.wait_for_fates(*["delivered"] * 3)


def test_an_sdk_that_times_out_in_a_pause_leaves_no_phantom(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    scene.upstream.stalled.add(agent.rollout)
    with sdk(book, agent, timeout=2, max_retries=10) as client, ThreadPoolExecutor() as pool:
        reply = pool.submit(client.chat.completions.create, messages=agent.messages, **agent.fields)
        until(lambda: agent.generated, "the first attempt")
        checkpoint.prepare().ok()
        agent.let_generate()
        until(lambda: len(agent.rows()) > 1, "a retry")
        checkpoint.commit().ok()
        call = reply.result().id
    agent.wait_for_fate(call, "delivered")
    assert checkpoint.kinds() == {}
    assert [each for each, fate in agent.fates().items() if fate != "abandoned"] == [call]


def test_the_sdk_raises_its_own_error_for_a_cancelled_rollout(scene, book):
    agent = scene.agent()
    book.cancel(agent.rollout)
    with sdk(book, agent) as client, pytest.raises(openai.APIStatusError) as caught:
        client.chat.completions.create(messages=agent.messages, **agent.fields)
    assert caught.value.status_code == 410


def test_the_client_checkpoints_and_restores(scene, book):
    agent, name = scene.agent(), scene.checkpoint().name
    first = agent.turn()
    exchange = agent.generating()
    with book.checkpoint(name) as attempt:
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 1)
        assert book.status().pause.name == name
        attempt.metadata["snapshot"] = "s-1"
    held = exchange.answer()

    assert attempt.committed == book.get_checkpoint(name)
    assert attempt.committed in book.checkpoints()
    assert attempt.committed.metadata == {"snapshot": "s-1"}
    rows = {row.id: row for row in book.checkpoint_calls(name, reply=True, tokens=True)}
    assert (rows[held.id].kind, rows[held.id].parent.id, rows[held.id].reply) == ("held", first, held.message)
    assert [row.held for row in book.checkpoint_rollouts(name) if row.rollout == agent.rollout] == [[held.id]]

    assert book.restore(name) == attempt.committed.timeline + 1
    assert {row.id: row.fate for row in book.calls(agent.rollout)} == {first: "delivered", held.id: "owed"}
    assert agent.ask(RETRY).id == held.id
    assert book.ack(agent.rollout, held.id).state == book.abandon(agent.rollout).state == "live"
    assert book.finish(agent.rollout, last_call=held.id, metadata={"reward": 1}).state == "finished"
    with pytest.raises(RequestRejected, match="404"):
        book.restore("never-taken")


def test_the_client_keeps_a_doubt_apart_until_it_is_named_as_the_last_call(scene, book):
    agent, name = scene.agent(), scene.checkpoint().name
    first = agent.turn()
    _, doubted = agent.in_doubt()
    with book.checkpoint(name, on_doubt="keep") as attempt:
        pass
    unconfirmed = {each.id: each.rollout for each in book.checkpoint_unconfirmed(name)}
    assert (unconfirmed[doubted], attempt.committed.counts.unconfirmed) == (agent.rollout, len(unconfirmed))
    assert f"{agent.rollout}\t{doubted}" in command(scene.cluster, "checkpoint", "unconfirmed", name)
    [listed] = [each for each in book.checkpoint_rollouts(name) if each.rollout == agent.rollout]
    assert (listed.last_call, listed.unconfirmed) == (first, [doubted])

    book.restore(name)
    agent.ack(first)
    assert [sample.calls for sample in book.samples(agent.rollout)] == [[first]]
    book.cancel(agent.rollout, last_call=doubted)
    proofs = {span.call: span.proof for sample in book.samples(agent.rollout) for span in sample.spans}
    assert proofs == {first: "acked", doubted: "acked"}


def test_a_harness_ends_no_restored_rollout_until_it_enters_the_new_timeline(scene, book):
    agent, harness = scene.agent(), Rollbook.from_dir(scene.cluster.dir)
    harness.base_url(agent.rollout)
    call = agent.turn()
    timeline = book.restore(scene.checkpoint().take().name)
    with pytest.raises(TimelineEnded):
        harness.cancel(agent.rollout)
    harness.enter_timeline(timeline)
    assert harness.finish(agent.rollout, last_call=call).state == "finished"


async def test_the_async_client_aborts_on_an_error_and_explains_a_refusal(scene):
    book, checkpoint = AsyncRollbook.from_config(scene.cluster.dir / "rollbook.toml"), scene.checkpoint()
    with pytest.raises(ZeroDivisionError):
        async with book.checkpoint(checkpoint.name):
            raise ZeroDivisionError
    assert checkpoint.show()["state"] == "aborted"
    with pytest.raises(CheckpointRefused, match="pause_limit") as caught:
        async with book.checkpoint(checkpoint.name, pause_limit_s=2):
            checkpoint.wait_until_refused()
    assert caught.value.checkpoint in [each async for each in book.checkpoints()]


def test_the_commands(scene):
    def rollbook(*arguments, exits=0, **env):
        env = os.environ | (env or {"ROLLBOOK_DIR": str(scene.cluster.dir)})
        done = subprocess.run([ROLLBOOK, *arguments], env=env, capture_output=True, text=True)
        assert done.returncode == exits, done.stderr
        return done.stdout + done.stderr

    agent, name = scene.agent(), scene.checkpoint().name
    call = agent.turn()
    epoch = json.loads(rollbook("checkpoint", "prepare", name, "--json"))["epoch"]
    assert f"closed for {name}" in rollbook("status", "-v")
    assert "busy" in rollbook("checkpoint", "prepare", f"{name}-too", exits=3)
    assert "committed" in rollbook("checkpoint", "commit", name, f"--epoch={epoch}", '--metadata={"step": 1}')
    assert '{"step": 1}' in rollbook("checkpoint", "show", name)
    assert "already committed" in rollbook("checkpoint", "abort", name, exits=3)
    assert name in rollbook("checkpoint", "list")
    assert f"{agent.rollout}\t{call}\tdelivered\troot\t-\n" in rollbook("checkpoint", "calls", name)
    assert f"{agent.rollout}\t{call}\t-\n" in rollbook("checkpoint", "rollouts", name)
    restored = json.loads(rollbook("checkpoint", "restore", name, "--json"))
    status = rollbook(
        "status", "--json", "--url", scene.cluster.next_worker(), ROLLBOOK_TOKEN=scene.cluster.token
    )
    assert json.loads(status)["timeline"] == restored["timeline"]


def test_one_host_with_the_stub_says_that_it_has_one_copy_and_stops_cleanly(tmp_path):
    request = {"model": "stub", "messages": [{"role": "user", "content": "Hello"}]}
    with running_cluster(tmp_path / "run", hosts=1, workers=1) as cluster:
        [worker] = cluster.workers
        assert (cluster.dir / "cluster.json").stat().st_mode & 0o777 == 0o600
        call = fetch("POST", f"{worker}/r/one/v1/chat/completions", request, bearer(cluster.token)).id
        book = Rollbook.from_dir(cluster.dir)
        with book.checkpoint("first") as attempt:
            assert attempt.prepared.timeline == 1
        [row] = book.checkpoint_calls("first", tokens=True)
    assert (row.id, row.token_ids) == (call, generate(request).token_ids)
    assert "one copy" in cluster.logs()
    assert cluster.token not in cluster.logs()
    assert health(worker) is None
