import http.client
import json
import ssl
import subprocess
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from rollbook.config import Config, Host, tls
from rollbook.host.certificates import issue
from tests.host.support import make_config
from tests.support.cluster import ROLLBOOK
from tests.support.http import TRUSTED
from tests.support.ports import port_block
from tests.support.waiting import PATIENCE_S


def rollbook(*arguments, **options):
    done = subprocess.run(
        [ROLLBOOK, *map(str, arguments)], capture_output=True, text=True, timeout=PATIENCE_S, **options
    )
    assert "Traceback" not in done.stderr, done.stderr
    return done


def new_certificates(folder):
    issue(Config("a-token-for-tests", [Host("localhost")], ["http://unused"], certificates=str(folder)))
    return str(folder)


def trusting(folder, *, showing=None):
    """A client that trusts this folder's CA, and may show another folder's certificate."""
    context = ssl.create_default_context(cafile=f"{folder}/{tls.CA}")
    if showing:
        context.load_cert_chain(f"{showing}/{tls.CERTIFICATE}", f"{showing}/{tls.KEY}")
    return context


def connection_to(url, context=TRUSTED):
    where = urlsplit(url)
    if context is None:
        return http.client.HTTPConnection(where.hostname, where.port, timeout=PATIENCE_S)
    return http.client.HTTPSConnection(where.hostname, where.port, timeout=PATIENCE_S, context=context)


def etcd_answers(url, path, context):
    """Whether etcd serves this client. `/version` is on both of its ports, and `/v3/...` is the gateway."""
    body = json.dumps({"key": "AA=="}) if path.startswith("/v3/") else None
    with closing(connection_to(url, context)) as connection:
        try:
            connection.request("POST" if body else "GET", path, body)
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False


def assert_etcd_is_closed(config, other_folder):
    ours = config.certificates
    for client, peer in config.etcd_members().values():
        for url, path in (client, "/v3/kv/range"), (client, "/version"), (peer, "/version"):
            assert etcd_answers(url, path, trusting(ours, showing=ours)), (url, path)
            for outsider in None, trusting(ours), trusting(ours, showing=other_folder):
                assert not etcd_answers(url, path, outsider), (url, path)


BODY = {"model": "stub", "max_tokens": 8, "messages": [{"role": "user", "content": "Hello"}]}
MODEL_ROUTES = [
    *(("POST", path) for path in ("chat/completions", "responses", "messages", "messages/count_tokens")),
    ("GET", "models"),
]


@pytest.fixture
def port():
    with port_block() as first:
        yield first


@pytest.fixture(params=["plain", "tls"])
def config(request, tmp_path, port):
    folder = new_certificates(tmp_path / "ours") if request.param == "tls" else None
    return make_config(tmp_path, port, 1, certificates=folder)
