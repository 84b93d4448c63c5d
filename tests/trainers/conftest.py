import pytest

from rollbook import Rollbook
from tests.support.cluster import running_cluster

pytest.register_assert_rewrite("tests.trainers.jobs")


@pytest.fixture(scope="session")
def small_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("trainers") / "run"
    with running_cluster(directory, hosts=1, workers=1, options=["--stub-args=--vary --tokens 8"]) as cluster:
        yield cluster


@pytest.fixture
def book(small_cluster):
    """Ask it for a client after the last restore."""
    return lambda: Rollbook.from_dir(small_cluster.dir)
