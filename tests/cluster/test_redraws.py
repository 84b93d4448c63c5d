"""A span's `restarts` counts the generations that earlier calls lost."""

import pytest

from rollbook import Rollbook
from tests.support.scene import RETRY


def restarts(agent, headers=None, life=1):
    agent.let_generate()
    call = agent.take(agent.delivered(headers))
    agent.tell("ack", call=call, life=life).ok()
    samples = Rollbook.from_dir(agent.cluster.dir).samples(agent.rollout)
    return next(span.restarts for sample in samples for span in sample.spans if span.call == call)


def test_each_try_that_timed_out_counts(scene):
    agent = scene.agent()
    agent.generating().reset()
    agent.wait_for_fates("abandoned")
    agent.generating(RETRY).reset()
    agent.wait_for_fates("abandoned", "abandoned")
    assert restarts(agent, {"x-stainless-retry-count": "2"}) == 2
    assert restarts(agent) == 0


def test_a_generation_that_is_lost_with_its_worker_counts(scene):
    agent, worker = scene.agent(), scene.cluster.next_worker()
    agent.generating(at=worker)
    scene.cluster.kill_worker(worker)
    agent.wait_for_fates("abandoned")
    scene.cluster.wait_until_healthy()
    assert restarts(agent, RETRY) == 1


def test_a_try_that_never_passed_the_gate_is_no_restart(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    checkpoint.prepare().ok()
    exchange = agent.send()
    agent.wait_for_fates("open")
    exchange.reset()
    agent.wait_for_fates("abandoned")
    checkpoint.commit().ok()
    assert restarts(agent, RETRY) == 0


def test_a_try_whose_generation_is_adopted_is_no_restart(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    exchange = agent.generating()
    checkpoint.prepare().ok()
    exchange.reset()
    agent.wait_for_fates("abandoned")
    checkpoint.commit().ok()
    assert restarts(agent, RETRY) == 0


@pytest.mark.parametrize("turns", [0, 1])
@pytest.mark.parametrize("way", ["restore", "archive", "rewind"])
def test_a_generation_that_was_open_at_a_checkpoint_counts_each_time(scene, tmp_path, way, turns):
    agent = scene.agent()
    for _ in range(turns):
        agent.turn()
    for life in 1, 2:
        exchange, book = agent.generating(), Rollbook.from_dir(scene.cluster.dir)
        checkpoint = scene.checkpoint().take()
        if way == "archive":
            book.save(checkpoint.name, str(tmp_path))
            book.delete_checkpoint(checkpoint.name)
            book.load(checkpoint.name, str(tmp_path))
        if way == "rewind":
            book.rewind({agent.rollout: life}, to=checkpoint.name)
        else:
            checkpoint.restore().ok()
        assert exchange.answer().status == 410
    assert restarts(agent, life=3 if way == "rewind" else 1) == 2
