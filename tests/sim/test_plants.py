import json

import pytest

from rollbook.sim.plants import PLANTS
from tests.sim.hunts import NOTED, find_seed, run


@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_bug_is_caught(plant):
    seed = find_seed(plant, likely=[json.loads(NOTED.read_text()).get(plant, 1)])
    assert run(plant, seed, planted=False) is None, f"Seed {seed} fails without the bug too."
