"""What an operator meets: commands, logs, metrics, the OpenAPI document and the deployment examples."""

from tests.cluster.conftest import control, own_scene, scene, shared_cluster, upstream

__all__ = ["control", "own_scene", "scene", "shared_cluster", "upstream"]
