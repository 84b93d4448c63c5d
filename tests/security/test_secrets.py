"""Where the token, the keys and the ledger's contents must not turn up."""

import ast
import re
import socket
import stat
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from aiohttp import web

import rollbook
from rollbook import Rollbook
from rollbook.config import ConfigError, load
from tests.host.support import group_members, running_in
from tests.security.support import BODY, MODEL_ROUTES, assert_etcd_is_closed, new_certificates
from tests.support.cluster import running_cluster
from tests.support.http import bearer, fetch
from tests.support.threaded import serving

UPSTREAM_KEY = "sk-the-model-servers-key"


def send_raw(worker, request):
    where = urlsplit(worker)
    with socket.create_connection((where.hostname, where.port), timeout=60) as sock:
        sock.sendall(request.encode())
        return sock.makefile("rb").readline()


@pytest.mark.parametrize("control", ["sqlite", "etcd"])
def test_a_default_cluster_keeps_its_secrets(tmp_path, monkeypatch, control):
    seen = []

    async def refuse(request):
        seen.append(f"{request.method} {request.path_qs} {dict(request.headers)} {await request.text()}")
        said = f"Incorrect API key: {request.headers['Authorization']}"
        return web.json_response({"error": {"message": said}}, status=401)

    app = web.Application()
    app.router.add_route("*", "/{rest:.*}", refuse)
    monkeypatch.setenv("ROLLBOOK_UPSTREAM_KEY", UPSTREAM_KEY)
    with (
        serving(app) as url,
        running_cluster(tmp_path / "run", control=control, workers=1, upstreams=[f"{url}/v1"]) as cluster,
    ):
        key, answers = Rollbook.from_dir(cluster.dir).key("mine"), []
        for secret in key, cluster.token:
            headers = bearer(secret) | {"x-api-key": secret, "Cookie": f"key={secret}"}
            for method, path in MODEL_ROUTES:
                body = {"model": "stub", "input": "Hi"} if path == "responses" else BODY
                target = f"{cluster.next_worker()}/r/mine/v1/{path}?key={secret}"
                answers.append(fetch(method, target, body if method == "POST" else None, headers))
            for mistake in "\r", "\x01", "x" * 9000:  # As from a file with Windows line ends, say.
                request = f"GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {secret}{mistake}\r\n\r\n"
                assert b" 400 " in send_raw(cluster.next_worker(), request)
        posts = sum(method == "POST" for method, _ in MODEL_ROUTES)  # The health checks are GETs too.
        assert sum(request.startswith("POST") for request in seen) == 2 * posts
        assert all(b"Incorrect API key" in answer.body for answer in answers)
        assert all(UPSTREAM_KEY in request for request in seen)
        assert not any(key in request or cluster.token in request for request in seen)
        answers += cluster.get("/v1/status"), cluster.get("/metrics"), cluster.get("/v1/calls")

        commands = running_in(tmp_path)
        for host in cluster.hosts:
            commands |= group_members(host.pid)
        files = [path for path in tmp_path.rglob("*") if path.is_file()]
        places = {
            **{f"answer {i}": answer.body for i, answer in enumerate(answers)},
            **{f"process {pid}": command.encode() for pid, command in commands.items()},
            **{
                path: path.read_bytes()
                for path in files
                if path.name not in ("rollbook.toml", "cluster.json")
            },
        }
        for secret in key, cluster.token, UPSTREAM_KEY:
            assert [place for place, data in places.items() if secret.encode() in data] == []

        everything = [cluster.dir, *cluster.dir.rglob("*")]
        assert [path for path in everything if path.stat().st_mode & 0o077] == []
        if control == "sqlite":
            assert stat.S_ISSOCK((cluster.dir / "control.db.sock").stat().st_mode)
        else:
            assert_etcd_is_closed(load(cluster.dir / "rollbook.toml"), new_certificates(tmp_path / "other"))


def test_a_configuration_shows_no_secret_even_when_it_is_wrong(tmp_path):
    path = tmp_path / "c.toml"
    good = 'token = "SECRET-0123456789"\nhosts = [{name = "a"}]\nupstreams = ["http://gpu/v1"]\n'
    path.write_text(good + '[engine]\napi_key = "SECRET"')
    assert "SECRET" not in f"{load(path)} {load(path).engine}"
    for wrong in (
        good.replace("-0123456789", ""),
        good.replace('789"', "789"),
        good.replace("http://gpu", "htp://user:SECRET@gpu"),
        good + '[engine]\napi_key = "SECRET with spaces"',
    ):
        path.write_text(wrong)
        with pytest.raises(ConfigError) as refusal:
            load(path)
        assert "SECRET" not in str(refusal.value)


def test_nothing_can_load_a_pickle():
    """The simulator's pool pickles between a parent and its own children. The stub only forks.

    TRL's adapter makes tensors, and loads none. The agent's client only hooks a child's exit.
    """
    risky = {"pickle", "cloudpickle", "dill", "marshal", "shelve", "joblib", "torch", "multiprocessing"}
    source, users = Path(rollbook.__file__).parent, set()
    for file in source.rglob("*.py"):
        text = file.read_text()
        for node in ast.walk(ast.parse(text)):
            if isinstance(node, ast.Import | ast.ImportFrom):
                names = [getattr(node, "module", None) or "", *(alias.name for alias in node.names)]
                if any(name.partition(".")[0] in risky or name == "ProcessPoolExecutor" for name in names):
                    users.add(str(file.relative_to(source)))
        assert "allow_pickle=True" not in text and "trust_remote_code=True" not in text, file
        assert not re.search(r"torch\.(\w+\.)*load|from torch[\w.]* import .*load", text), file
    hook = "agent/background.py"
    stub = "stub/server.py", "stub/updates.py"
    assert users == {"sim/batch.py", *stub, "trainers/trl.py", "trainers/trl_rows.py", hook}
    used = set(re.findall(rf"\b(?:{'|'.join(risky)}|ProcessPoolExecutor)[\w.]*", (source / hook).read_text()))
    allowed = "util", "util.Finalize", "util.is_exiting", "parent_process"
    assert used == {f"multiprocessing.{name}" for name in allowed}
