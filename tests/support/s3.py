import subprocess
import sys
import urllib.request
from contextlib import contextmanager

from tests.support.ports import listening, port_block
from tests.support.waiting import until


@contextmanager
def running_s3():
    """moto's server, with the bucket `runs`. Yields the environment that leads a process to it."""
    with port_block() as port:
        command = [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", str(port)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
            try:
                until(lambda: listening(port), "the S3 server to start")
                url = f"http://127.0.0.1:{port}"
                direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                direct.open(urllib.request.Request(f"{url}/runs", method="PUT")).close()
                yield {
                    "AWS_ENDPOINT_URL": url,
                    "AWS_REGION": "us-east-1",
                    "AWS_ACCESS_KEY_ID": "dummy-key-id",
                    "AWS_SECRET_ACCESS_KEY": "dummy-secret",
                    "NO_PROXY": "127.0.0.1",
                    "no_proxy": "127.0.0.1",
                }
            finally:
                server.terminate()
