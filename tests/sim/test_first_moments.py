"""A shard can lose a disk from its first reply on."""

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol.keepers import membership
from rollbook.sim.plants import Plant
from tests.sim.stage import Stage, perform

AT_ONCE = Plant(membership._next, "if not old.floor and", "if False and")


@pytest.fixture(autouse=True)
def hung_third_disk(monkeypatch):
    """Scripts then begin as soon as the shard answers, while h2 has yet to finish a write."""

    async def run(stage, script, real=Stage.run):
        async def answers():
            del stage.health
            await stage.until(lambda: 0 in stage.cluster.drives["h2"].files)
            stage.cluster.drives["h2"].slowness_s = 1e6
            await stage.until(lambda: any(each.floor for each in stage.cluster.store.placements.values()))
            await stage.until(lambda: stage.program("h0/w0").session)

        stage.health = answers
        await real(stage, script)

    monkeypatch.setattr(Stage, "run", run)


async def a_disk_is_lost_beside_a_copy_that_has_never_written(stage):
    assert (await stage.call("h0/w0")).read
    assert not stage.cluster.drives["h2"].files[0].data
    for host in stage.cluster.hosts:
        stage.cluster.kill(keeper_name(host))
    stage.cluster.drives["h2"].slowness_s = 0
    stage.faults.vandal.empty("h1")
    stage.faults.heal()
    await stage.health()


def test_the_shard_goes_on():
    script, seeds = a_disk_is_lost_beside_a_copy_that_has_never_written, range(1, 5)
    assert [perform(script, seed) for seed in seeds] == [None] * len(seeds)
    assert any("never ended" in str(perform(script, seed, AT_ONCE)) for seed in seeds)
