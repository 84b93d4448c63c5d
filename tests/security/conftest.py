import pytest

from tests.support.cluster import running_cluster
from tests.support.scene import Scene
from tests.support.upstream import running_upstream


@pytest.fixture(scope="package")
def upstream():
    with running_upstream() as running:
        yield running


@pytest.fixture(scope="package")
def tls_cluster(upstream, tmp_path_factory):
    """TLS everywhere: to clients, between processes and to etcd."""
    directory = tmp_path_factory.mktemp("tls") / "run"
    options = {"control": "etcd", "workers": 1, "upstreams": [upstream.url], "options": ["--tls"]}
    with running_cluster(directory, **options) as cluster:
        yield cluster


@pytest.fixture
def scene(tls_cluster, upstream):
    scene = Scene(tls_cluster, upstream)
    yield scene
    scene.hang_up()
    print(scene.cluster.logs())  # Shown only if the test failed.
    scene.leave_cluster_idle()
