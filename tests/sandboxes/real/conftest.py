"""Real sandboxes. `scripts/test-sandboxes` builds their images, and runs these in namespaces of their own."""

import os

import pytest

from tests.sandboxes.real.drivers import KINDS, driver_of

collect_ignore_glob = [] if "SANDBOX_KIT" in os.environ else ["test_*.py"]


@pytest.fixture(
    scope="session", params=[pytest.param(kind, marks=pytest.mark.xdist_group(kind)) for kind in KINDS]
)
def platform(request, tmp_path_factory):
    with driver_of(request.param, tmp_path_factory.mktemp(f"{request.param}, a:b")) as made:
        yield made


@pytest.fixture
def driver(platform):
    yield platform
    for name in platform.sandboxes():
        platform.stop(name)
    for snapshot in platform.snapshots():
        platform.delete(snapshot)
