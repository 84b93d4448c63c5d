"""A pause that ends for each rollout as its snapshot ends."""

import asyncio
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from rollbook import AsyncRollbook, CheckpointRefused, Rollbook
from rollbook.client import paused
from tests.support.cluster import ROLLBOOK
from tests.support.waiting import PATIENCE_S, until


@pytest.fixture
def book(scene, monkeypatch):
    monkeypatch.setattr(paused, "RETRY_S", 0.01)
    return Rollbook.from_dir(scene.cluster.dir)


def held(scene, agents):
    for agent in agents:
        agent.let_generate()
    scene.cluster.wait_for_calls("held", len(agents))


@pytest.mark.parametrize("admit", [True, False])
def test_a_rollout_goes_on_while_another_is_in_its_snapshot(scene, book, admit):
    (quick, slow), checkpoint = scene.agents(2), scene.checkpoint()
    before, (first, second) = quick.turn(), [agent.generating() for agent in (quick, slow)]
    seen = {}

    def snapshot(rollout):
        if rollout == slow.rollout:
            seen["held"] = quick.take(first.answer())
            seen["next"] = quick.send()
            if admit:
                seen["later"] = seen["next"].answer().id
            else:
                scene.cluster.wait_for_calls("queued", 1)
            seen["early"] = second.has_bytes()
        return f"snap of {rollout}"

    with book.checkpoint(checkpoint.name) as attempt:
        held(scene, [quick, slow])
        attempt.each(snapshot, [quick.rollout, slow.rollout], admit=admit)
        last = second.answer().id
    assert (attempt.failures, seen["early"]) == ({}, False)
    assert checkpoint.kinds() == {before: "delivered", seen["held"]: "held", last: "held"}
    assert attempt.committed.snapshots == {each.rollout: f"snap of {each.rollout}" for each in (quick, slow)}
    later = seen["later"] if admit else seen["next"].answer().id
    assert quick.link(later) == ("verified", seen["held"])
    assert scene.checkpoint().take().kinds()[later] == "delivered"


def test_a_restore_replays_the_held_reply_and_drops_what_followed(scene, book):
    agent, checkpoint, images = scene.agent(), scene.checkpoint(), []
    exchange = agent.generating()
    with book.checkpoint(checkpoint.name) as attempt:
        held(scene, [agent])
        attempt.each(lambda _: images.append(agent.snapshot()), [agent.rollout])
        call, _ = agent.take(exchange.answer()), agent.turn()
        attempt.each(lambda _: images.append(agent.snapshot()), [agent.rollout])  # It has gone on.
    book.restore(checkpoint.name)
    [restored] = images
    assert restored.fates() == {call: "owed"}
    assert restored.turn() == call
    assert restored.link(restored.turn()) == ("verified", call)


def test_a_rollout_whose_snapshot_fails_goes_on_and_is_in_without(scene, book):
    (sound, flaky, broken), tries = scene.agents(3), []
    for agent in sound, flaky, broken:
        agent.turn()

    def snapshot(rollout):
        tries.append(rollout)
        if rollout in (broken.rollout, "booting") or (rollout == flaky.rollout and tries.count(rollout) == 1):
            raise OSError("No room")
        return rollout

    with book.checkpoint(scene.checkpoint().name) as attempt:
        attempt.each(snapshot, [sound.rollout, flaky.rollout, broken.rollout, "booting", sound.rollout])
        broken.turn()
    assert sorted(attempt.without) == sorted(attempt.failures) == ["booting", broken.rollout]
    assert attempt.committed.snapshots.keys() == {sound.rollout, flaky.rollout}
    assert (attempt.committed.counts.without, tries.count(sound.rollout)) == (2, 1)


def test_a_slow_reader_delays_only_its_own_snapshot(scene, book):
    (reader, other), checkpoint, order = scene.agents(2), scene.checkpoint(), []
    exchange, call = reader.being_sent()
    others_done = threading.Event()

    def snapshot(rollout):
        order.append((rollout, reader.fates()[call]))
        others_done.set()

    def read():
        assert others_done.wait(PATIENCE_S)
        return exchange.answer().id

    with ThreadPoolExecutor() as pool, book.checkpoint(checkpoint.name, only_each=True) as attempt:
        reading = pool.submit(read)
        assert attempt.prepared.sending == [reader.rollout]
        attempt.each(snapshot, [reader.rollout, other.rollout], at_once=1)
    assert [rollout for rollout, _ in order] == [other.rollout, reader.rollout]
    assert (order[0][1], checkpoint.kinds()) == ("open", {reading.result(): "delivered"})


def test_each_stops_once_the_pause_has_ended(scene, book):
    checkpoint = scene.checkpoint()
    with pytest.raises(CheckpointRefused, match="aborted"), book.checkpoint(checkpoint.name) as attempt:
        attempt.each(lambda _: checkpoint.abort().ok() and None, ["one"])


def test_a_rollout_that_a_cancelled_each_did_not_reach_is_in_without(scene):
    agents = scene.agents(2)
    done, stuck = (agent.rollout for agent in agents if agent.turn())

    async def take():
        reached = asyncio.Event()

        async def snapshot(rollout):
            if rollout == stuck:
                reached.set()
                await asyncio.Future()
            return "snap"

        async with AsyncRollbook.from_dir(scene.cluster.dir).checkpoint(scene.checkpoint().name) as attempt:
            task = asyncio.create_task(attempt.each(snapshot, [done, stuck], at_once=1))
            await reached.wait()
            task.cancel()
            await asyncio.wait([task])
        return attempt

    attempt = asyncio.run(take())
    assert (attempt.committed.snapshots, attempt.without) == ({done: "snap"}, [stuck])


def test_a_reopening_counts_only_for_its_own_attempt(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    old = checkpoint.prepare().ok()["epoch"]
    checkpoint.abort().ok()
    [exchange] = checkpoint.hold(agent)

    def reopen(epoch, rollout=agent.rollout):
        return scene.cluster.post(f"{checkpoint.path}/reopen", epoch=epoch, rollouts=[rollout])

    assert (reopen(old).status, reopen(old + 1, "no id!").status, exchange.has_bytes()) == (409, 400, False)
    assert reopen(old + 1).ok() == {"sending": []}
    until(exchange.has_bytes, "the held reply")
    checkpoint.commit().ok()
    assert reopen(old + 1).json["state"] == "committed"


def test_one_reopening_takes_the_most_rollouts_with_the_longest_ids(scene):
    checkpoint = scene.checkpoint()
    epoch, rollouts = checkpoint.prepare().ok()["epoch"], [f"{number:0200}" for number in range(10_000)]
    assert scene.cluster.post(f"{checkpoint.path}/reopen", epoch=epoch, rollouts=rollouts).ok() == {
        "sending": []
    }
    checkpoint.commit().ok()


def test_the_command_takes_a_whole_checkpoint(scene, book):
    (good, bad), name = (agent.rollout for agent in scene.agents(2) if agent.turn()), scene.checkpoint().name
    command = [ROLLBOOK, "checkpoint", "take", name, "-", "--dir", scene.cluster.dir, "--json"]
    command += ["--snapshot", f'test "$1" != {bad} && echo "snap-$1"', "--metadata", '{"step": 3}']
    done = subprocess.run(command, input=f"{good}\n{bad}\n", capture_output=True, text=True, timeout=60)
    assert json.loads(done.stdout)["state"] == "committed", done.stderr
    found = book.get_checkpoint(name)
    assert (found.snapshots, found.metadata, found.counts.without) == ({good: f"snap-{good}"}, {"step": 3}, 1)
