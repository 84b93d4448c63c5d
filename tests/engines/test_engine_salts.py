"""The cache salt follows the servers' own versions, even if the trainer announces none."""

from tests.engines.support import running_scene
from tests.support.waiting import until


def test_a_new_rollout_has_a_new_salt_and_a_running_one_keeps_its_own(tmp_path):
    with running_scene(tmp_path, "vllm") as scene:

        def salt_of(agent):
            agent.turn()
            return scene.upstream.requests[agent.rollout][-1]["cache_salt"]

        scene.upstream.label("1")
        salts = {salt_of(old := scene.agent()) for _ in range(6)}
        kept = salt_of(old)
        scene.upstream.label("2")
        until(lambda: salt_of(scene.agent()) not in salts, "a new salt")
        assert salt_of(old) == kept
