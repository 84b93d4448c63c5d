"""A story's allowances excuse only what they are for."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from rollbook.sim import rack_loss, story
from rollbook.sim.cluster import Cluster
from rollbook.sim.run import simulate


@pytest.mark.parametrize(("problem", "waited_s"), [("uneven leads", 210), ("a copy on the wrong host", 90)])
def test_a_resting_keeper_excuses_only_uneven_leads(monkeypatch, problem, waited_s):
    monkeypatch.setattr(Cluster, "has_resting_keeper", lambda _: True)
    monkeypatch.setattr(story, "imbalance", lambda *_: problem)
    monkeypatch.setattr(story, "uneven_leads", lambda *_: "uneven leads")
    outcome = simulate(1, weather="calm", changes_hosts=True, quarantine_s=30, duration_s=1, agents=1)
    assert problem in outcome.failure.message
    assert waited_s - 1 <= outcome.counts["run.virtual_s"] < waited_s + 60


@pytest.mark.parametrize(("lost_s", "fails"), [(1, False), (2.5, True)])
async def test_a_call_that_was_shed_into_a_lost_rack_has_its_whole_wait_counted(lost_s, fails):
    def tried(worker, at, *, read):
        (over := asyncio.Future()).set_result(None)
        times = {"sent_at": at, "admitted_at": at + 1, "generated_at": at + 5, "written_at": at + 5}
        return SimpleNamespace(over=over, exchange=Mock(worker=worker, read=read, **times))

    def next_prompt(_):
        world.now = 9

    world = Mock(now=0, shape=Mock(shards=1), about=lambda _: 0)
    fleet = Mock(first_prompt=lambda: Mock(rollout="r"), next_prompt=next_prompt)
    fleet.send.side_effect = [tried("h1/w0", 0, read=False), tried("h0/w0", lost_s, read=True)]
    loss = rack_loss.RackLoss(world, Mock(written_off=["h1"]), Mock(), fleet)
    await loss._call("h0/w0", 0, 1, rack_loss.WAIT_S)
    assert world.fail.called == fails
