"""The agents' HTTP client, under the official SDKs."""

import pytest

from rollbook import Rollbook
from tests.cluster.conftest import control, scene, shared_cluster, upstream

__all__ = ["control", "scene", "shared_cluster", "upstream"]


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)
