"""Black-box tests: real processes, sockets and disks, reached only through the public interface."""

from contextlib import ExitStack
from functools import cache

import pytest

from tests.support.cluster import running_cluster
from tests.support.scene import Scene
from tests.support.upstream import running_upstream


@pytest.fixture(scope="package")
def upstream():
    with running_upstream() as running:
        yield running


@pytest.fixture(scope="package")
def shared_cluster(upstream, tmp_path_factory):
    with ExitStack() as stack:

        @cache
        def cluster_with(control):
            directory = tmp_path_factory.mktemp(control) / "run"
            options = ["--update-patience", 2]  # Some tests have a model that aborts for ever.
            cluster = running_cluster(directory, control=control, upstreams=[upstream.url], options=options)
            return stack.enter_context(cluster)

        yield cluster_with


@pytest.fixture
def control():
    """The control store. A test runs with both by parametrizing this."""
    return "sqlite"


@pytest.fixture
def scene(shared_cluster, upstream, control):
    scene = Scene(shared_cluster(control), upstream)
    yield scene
    scene.hang_up()
    print(scene.cluster.logs())  # Shown only if the test failed.
    scene.leave_cluster_idle()


@pytest.fixture
def own_scene(upstream, control, tmp_path):
    """On a cluster that the test may damage."""
    with running_cluster(tmp_path / "run", control=control, upstreams=[upstream.url]) as cluster:
        scene = Scene(cluster, upstream)
        yield scene
        scene.hang_up()
        print(cluster.logs())
