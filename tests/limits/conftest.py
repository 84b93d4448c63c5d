from contextlib import contextmanager

import pytest

from tests.support.cluster import running_cluster
from tests.support.scene import Scene
from tests.support.upstream import running_upstream


@pytest.fixture(scope="session")
def start_scene(tmp_path_factory):
    @contextmanager
    def start(**shape):
        directory = tmp_path_factory.mktemp("limits") / "run"
        with (
            running_upstream() as upstream,
            running_cluster(directory, upstreams=[upstream.url], **shape) as cluster,
        ):
            scene = Scene(cluster, upstream)
            try:
                yield scene
            finally:
                scene.hang_up()
                print(cluster.logs())

    return start
