"""Requests that race, clients that misbehave, and proxies, against real clusters."""

from tests.cluster.conftest import control, scene, shared_cluster, upstream

__all__ = ["control", "scene", "shared_cluster", "upstream"]
