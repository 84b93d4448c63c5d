"""The agents' HTTP client, under the official SDKs."""

from tests.cluster.conftest import control, own_scene, scene, shared_cluster, upstream

__all__ = ["control", "own_scene", "scene", "shared_cluster", "upstream"]
