import os
import socket
import subprocess
import sys
import urllib.request
from contextlib import ExitStack, suppress
from itertools import count

import pytest

from tests.support.cluster import running_cluster
from tests.support.ports import port_block
from tests.support.scene import Scene
from tests.support.upstream import running_upstream
from tests.support.waiting import until


@pytest.fixture(scope="package")
def upstream():
    with running_upstream() as running:
        yield running


@pytest.fixture(scope="package")
def s3_endpoint():
    with port_block() as port:
        command = [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", str(port)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:

            def listening():
                with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                    return True
                return False

            try:
                until(listening, "the S3 server to start")
                url = f"http://127.0.0.1:{port}"
                direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                direct.open(urllib.request.Request(f"{url}/runs", method="PUT")).close()
                yield url
            finally:
                server.terminate()


@pytest.fixture(autouse=True)
def aws(monkeypatch, s3_endpoint):
    """Every process of every test gets these, so that none looks for a real endpoint or real credentials."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    settings = {
        "AWS_ENDPOINT_URL": s3_endpoint,
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "dummy-key-id",
        "AWS_SECRET_ACCESS_KEY": "dummy-secret",
        "NO_PROXY": "127.0.0.1",
        "no_proxy": "127.0.0.1",
    }
    for name, value in settings.items():
        monkeypatch.setenv(name, value)
    return settings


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
