"""What agents really send, through real clusters in front of a model server that says what it is told to."""

from contextlib import ExitStack
from functools import cache

import pytest

from tests.habits.parrot import Parrot
from tests.support.cluster import running_cluster
from tests.support.scene import Scene
from tests.support.threaded import serving


@pytest.fixture(scope="package")
def scene_with(tmp_path_factory):
    """Two workers, so that each call lands on another one than its parent."""
    with ExitStack() as stack:

        @cache
        def start(*options, refuses=None):
            parrot, directory = Parrot(refuses), tmp_path_factory.mktemp("habits") / "run"
            url = stack.enter_context(serving(parrot.app()))
            cluster = running_cluster(directory, hosts=1, upstreams=[url], options=options)
            scene = Scene(stack.enter_context(cluster), parrot)
            stack.callback(scene.hang_up)
            return scene

        yield start


@pytest.fixture
def scene(scene_with):
    return scene_with()
