from tests.cluster.conftest import control, own_scene, scene, shared_cluster, upstream  # noqa: F401
