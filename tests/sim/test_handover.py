"""A worker that does a whole save for another host."""

from unittest.mock import patch

from msgspec import msgpack

from rollbook.archive.handover import job_runner
from rollbook.archive.parts import SaveWhole
from rollbook.core.cluster.metadata import slim
from rollbook.protocol.ports import ControlUnavailable
from tests.sim.stage import perform


async def a_read_of_the_control_store_fails(stage):
    worker = stage.workers[0]
    await stage.call(worker)
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    checkpoint = await stage.requests.commit("c", prepared.epoch)
    run, job = job_runner(stage.program(worker)), msgpack.encode(SaveWhole("/a", (), slim(checkpoint)))
    with patch.object(stage.program(worker).process.view, "checkpoints", side_effect=ControlUnavailable):
        refusal = await stage.start(worker, run(job))
    assert (refusal.status, refusal.code) == (503, "control_unavailable"), refusal


def test_a_save_that_was_handed_over_is_worth_retrying_if_the_control_store_does_not_answer():
    for seed in range(1, 4):
        assert perform(a_read_of_the_control_store_fails, seed, hosts=1, archive_s=0.002) is None
