"""What a save in one pause does to keep a job's agents waiting no longer than it must."""

import asyncio
import gc
import os
import time

import pytest
from openai import AsyncOpenAI

from rollbook.agent import AsyncHttpClient
from rollbook.trainers import collecting
from tests.support.waiting import until
from tests.trainers.agents import saved, start


@pytest.fixture(autouse=True)
def usual():
    before = gc.get_threshold()
    gc.set_threshold(700, 10, 10)
    yield
    gc.set_threshold(*before)


def idle(snapshot, began):
    async def agent(episode):
        episode.snapshot = lambda _: snapshot(episode.task["prompt"])
        began.append(episode)
        await asyncio.Event().wait()

    return agent


def start_all(runner, began, count):
    for number in range(count):
        start(runner, str(number))
    until(lambda: len(began) == count, "the agents")


def full_collections():
    return gc.get_stats()[2]["collections"]


def test_full_collections_are_rarer_while_a_job_has_many_tasks(launch):
    start_all(runner := launch(idle(str, began := [])), began, 140)
    assert gc.get_threshold() == (700, 10, 14)
    runner.close()
    assert gc.get_threshold() == (700, 10, 10)


def test_no_full_collection_begins_in_a_pause(launch, tmp_path):
    def snapshot(_):
        before, size = full_collections(), max(len(gc.get_objects()), 200_000)
        return len([[] for _ in range(size)]) and [full_collections() - before]

    start_all(runner := launch(idle(snapshot, began := [])), began, 1)
    runner.save(tmp_path / "1", 1)
    assert saved(tmp_path / "1")["tasks"]["0"]["snapshot"] == [0]


def test_what_a_pause_has_made_counts_towards_no_full_collection_until_the_next():
    collecting.count_tasks(1)
    try:
        gc.collect()
        with collecting.put_off():
            for _ in range(30):
                gc.collect(1)
        assert gc.get_threshold()[2] == 10 + gc.get_count()[2]
        gc.collect()
        collecting.count_tasks(0)
        assert gc.get_threshold()[2] == 10
    finally:
        collecting.count_tasks(-1)


def test_a_threshold_that_the_trainer_sets_in_a_pause_stays():
    with collecting.put_off():
        gc.set_threshold(5000, 20, 30)
    assert gc.get_threshold() == (5000, 20, 30)


def test_a_child_that_is_forked_in_a_pause_collects_as_usual():
    with collecting.put_off():
        if not (child := os.fork()):
            os._exit(gc.get_threshold() != (700, 10, 10))
    assert os.waitpid(child, 0)[1] == 0


def test_a_snapshot_that_begins_late_cannot_take_the_pause_past_its_limit(launch, tmp_path, monkeypatch):
    monkeypatch.setattr("rollbook.client.paused.PER_TURN", 1)
    monkeypatch.setattr("rollbook.client.paused.ALL_BEGUN_S", 1000)
    monkeypatch.setattr("rollbook.trainers.cuts.LATE_START_S", 0)
    limits = []

    async def cut(task, name, limit_s, pause):
        limits.append(limit_s)
        time.sleep(0.1)

    start_all(runner := launch(idle(str, began := [])), began, 3)
    monkeypatch.setattr("rollbook.trainers.tasks.Task.cut", cut)
    runner.save(tmp_path / "1", 1)
    assert limits[2] <= 20 - 0.2


def test_an_agent_that_waits_for_the_model_is_snapshotted_first(launch, book, tmp_path):
    order, began = [], []

    async def agent(episode):
        name, slow = episode.task["prompt"], {"stub": {"latency_s": 600}}
        episode.snapshot = lambda _: order.append(name) or name
        began.append(episode)
        async with AsyncOpenAI(
            base_url=episode.base_url, api_key=episode.key, http_client=AsyncHttpClient()
        ) as sdk:
            if name == "5":
                await sdk.chat.completions.create(
                    model="stub", messages=[{"role": "user", "content": "Hi"}], extra_body=slow
                )
            await asyncio.Event().wait()

    start_all(runner := launch(agent), began, 8)
    (calling,) = [each.rollout for each in began if each.task["prompt"] == "5"]
    until(lambda: any(each.rollout == calling for each in book().rollouts(state="live")), "the call")
    runner.save(tmp_path / "1", 1)
    assert order[0] == "5"
