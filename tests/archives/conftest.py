import os
from contextlib import ExitStack
from itertools import count

import pytest

from tests.archives.paper import on_paper, world  # noqa: F401
from tests.support.cluster import running_cluster
from tests.support.s3 import running_s3
from tests.support.scene import Scene
from tests.support.upstream import running_upstream


@pytest.fixture(scope="package")
def upstream():
    with running_upstream() as running:
        yield running


@pytest.fixture(scope="package")
def s3_settings():
    with running_s3() as settings:
        yield settings


@pytest.fixture(autouse=True)
def aws(monkeypatch, s3_settings):
    """Every process of every test gets these, so that none looks for a real endpoint or real credentials."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in s3_settings.items():
        monkeypatch.setenv(name, value)
    return s3_settings


@pytest.fixture(params=["directory", "s3"])
def location(request, tmp_path):
    return str(tmp_path / "archive") if request.param == "directory" else f"s3://runs/{tmp_path.name}/one"


@pytest.fixture
def new_scene(aws, upstream, tmp_path):
    """Starts a cluster with empty disks."""
    numbers = count()
    with ExitStack() as stack:

        def start(hosts=1, workers=1, **options):
            directory = tmp_path / f"run-{next(numbers)}"
            running = running_cluster(
                directory, hosts=hosts, workers=workers, upstreams=[upstream.url], **options
            )
            scene = Scene(stack.enter_context(running), upstream)
            stack.callback(lambda: print(scene.cluster.logs()))  # Shown only if the test failed.
            stack.callback(scene.hang_up)
            return scene

        yield start
