"""What an engine adds to its tokens reaches the samples."""

import pytest

from rollbook import Rollbook
from rollbook.stub import routed_experts
from tests.engines.support import ENGINES, running_scene
from tests.support.samples import exactly, from_json


@pytest.mark.parametrize("engine", ENGINES)
def test_each_branch_has_the_experts_of_its_own_tokens(engine, tmp_path):
    with running_scene(tmp_path, engine, "--routed-experts", routed_experts=True) as scene:
        book, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent()
        agent.turn()
        clone = agent.snapshot()
        clone.messages[-1] = {"role": "user", "content": "Try another way."}
        book.finish(agent.rollout, used=[agent.turn(), clone.turn(), agent.turn()])
        [ended] = book.follow(wait=False, routed_experts=True)
        assert len(ended.samples) == 2
        for sample in ended.samples:
            by_token = sample.routed_experts.reshape(len(sample.routed_experts), -1)
            assert by_token.tolist() == routed_experts(sample.token_ids.tolist())
        path = f"/v1/rollouts/{agent.rollout}/samples?include=routed_experts"
        assert exactly(ended.samples) == exactly(from_json(scene.cluster, path))
        assert [sample.routed_experts for sample in book.samples(agent.rollout)] == [None, None]
