"""A rollout reads no prefix that an engine cached under weights from before its start."""

import pytest

from tests.cluster.token_loop import Loop, either_route


def salts(agent):
    return [request["cache_salt"] for request in agent.upstream.requests[agent.rollout]]


def started(scene, version=None, **fields):
    if version:
        scene.cluster.post("/v1/weights", version=version).ok()
    (agent := scene.agent(**fields)).turn()
    return agent


def test_rollouts_share_the_salt_of_the_version_that_they_began_with_and_keep_it(scene):
    old, peer, new = started(scene, "1"), started(scene), started(scene, "2")
    for worker in scene.cluster.workers:
        old.turn(at=worker)
    assert set(salts(old)) == set(salts(peer)) != set(salts(new))


def test_a_version_that_is_trained_again_after_a_restore_has_another_salt(scene):
    agent = started(scene, "1")
    checkpoint = scene.checkpoint().take()
    dead = started(scene, "2")
    checkpoint.restore().ok()
    agent.turn()
    fresh, again = started(scene), started(scene, "2")
    assert salts(agent)[1:] == salts(fresh)
    assert len({*salts(agent), *salts(dead), *salts(again)}) == 4


@pytest.mark.parametrize("own", ["mine", 'a "long" one/é' * 50], ids=["short", "long"])
def test_an_agents_own_salt_divides_the_cache_further(scene, own):
    one, peer = started(scene, "1", cache_salt=own), started(scene, cache_salt=own)
    plain, null = started(scene), started(scene, cache_salt=None)
    others = started(scene, cache_salt="yours"), started(scene, "2", cache_salt=own)
    assert (salts(one), salts(plain)) == (salts(peer), salts(null))
    sent = {salts(agent)[0] for agent in (one, plain, *others)}
    assert len(sent) == 4 and all(salt.isalnum() and len(salt) <= 128 for salt in sent)


@either_route
def test_a_prompt_of_token_ids_is_salted_too(scene, route):
    loop = Loop(scene, route)
    loop.delivered()
    assert salts(loop) == salts(started(scene))
