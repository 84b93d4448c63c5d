"""A long log is excused if it comes to rest. One that compaction never leaves alone must still fail."""

from rollbook.protocol.keepers.janitor import Janitor
from rollbook.sim.plants import Plant, planted
from rollbook.sim.run import simulate
from tests.sim.hunts import BARE


def test_compaction_that_never_rests_is_caught():
    shape = BARE | {"hosts": 1, "churns": True, "duration_s": 3, "habits": ("words", "deletes")}
    with planted(Plant(Janitor._compact, "size - shard.live_bytes <= allowed", "0 > allowed")):
        assert any("without end" in str(simulate(seed, **shape).failure) for seed in range(40))
