import json

import pytest

from rollbook.stub.server import make_app
from tests.clients.harness import Sandbox, ScriptedModel
from tests.support.cluster import running_cluster
from tests.support.scene import Scene
from tests.support.threaded import serving


@pytest.fixture(scope="package")
def scripted_cluster(tmp_path_factory):
    model = ScriptedModel()
    app = make_app(model)
    app.middlewares.append(model.watch)
    directory = tmp_path_factory.mktemp("clients") / "run"
    with serving(app) as url, running_cluster(directory, workers=1, upstreams=[f"{url}/v1"]) as cluster:
        yield cluster, model


@pytest.fixture
def sandbox(scripted_cluster, tmp_path):
    scene = Scene(*scripted_cluster)
    yield Sandbox(scene, tmp_path)
    scene.upstream.stall_on = None
    (tmp_path / "requests.json").write_text(
        json.dumps(scene.upstream.requests, indent=1)
    )  # For a post-mortem.
    scene.leave_cluster_idle()
