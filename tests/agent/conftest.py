"""The agents' HTTP client, under the official SDKs."""

from contextlib import ExitStack

import pytest

from rollbook import Rollbook
from tests.agent.sandboxes import WAYS, Sandbox
from tests.agent.tunnel import Tunnel
from tests.cluster.conftest import control, scene, shared_cluster, upstream
from tests.support.waiting import until

__all__ = ["control", "scene", "shared_cluster", "upstream"]


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def tunnel(stack, book):
    return stack.enter_context(Tunnel(book.urls[0]))


@pytest.fixture
def generating(stack, scene, book):
    def start(origin, ways=tuple(WAYS), **env):
        agents = scene.agents(len(ways))
        scene.upstream.stalled |= {agent.rollout for agent in agents}
        sandboxes = [Sandbox(stack, book, *each, origin, **env) for each in zip(agents, ways, strict=True)]
        until(lambda: all(agent.generated for agent in agents), "the calls")
        return sandboxes

    return start
