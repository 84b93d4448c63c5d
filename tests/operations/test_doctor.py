import asyncio
import json
import os
import resource
import socket
import subprocess
import tempfile
from contextlib import AsyncExitStack, contextmanager

import pytest
from aiohttp import web
from typer.testing import CliRunner

from rollbook.cli.main import app as commands
from rollbook.doctor import etcd, machine
from rollbook.doctor.finding import Check
from rollbook.drill.races import proxies
from rollbook.drill.settings import Proxy
from rollbook.stub import Model
from rollbook.stub.server import make_app
from tests.operations.support import TOKEN, doctor, said
from tests.support.http import bearer, fetch
from tests.support.ports import port_block
from tests.support.threaded import serving


@pytest.fixture
def write_config(tmp_path, upstream):
    """Three hosts that are not running. The first is h0, and its first port is `write.port`."""
    with port_block() as port:

        def write(more='control = "sqlite"\nsqlite = "control.db"', directory="h0"):
            hosts = [
                f'{{name = "h{n}", address = "127.0.0.1", port = {port + 20 * n}, dir = "{folder}"}}'
                for n, folder in enumerate([directory, "h1", "h2"])
            ]
            path = tmp_path / "rollbook.toml"
            path.touch(0o600)
            path.write_text(
                f'token = "{TOKEN}"\nlisten = "127.0.0.1"\nupstreams = ["{upstream.url}"]\n'
                f"hosts = [{', '.join(hosts)}]\n{more}"
            )
            return path

        write.port = port
        yield write


def test_before_a_run_it_finds_a_taken_port_and_a_low_file_limit_and_leaves_nothing(write_config, tmp_path):
    config = write_config("control = 'sqlite'\nsqlite = 'control.db'\n[disk]\nfull_mib = 1")
    with socket.create_server(("127.0.0.1", write_config.port + 2)):
        findings = doctor(
            *("--config", config, "--host", "h0"),
            exits=1,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
        )
    assert f"[fail] Cannot listen on 127.0.0.1 at {write_config.port + 2}: " in said(findings, "ports")
    assert "[fail] The hard limit is 1,024" in said(findings, "open files")
    assert said(findings, "network").count("[skip] It refuses connections") == 2
    assert "ms at the median" in said(findings, "fsync") and "[ok]" in said(findings, "engine")
    assert os.listdir(tmp_path) == ["rollbook.toml"]


def test_an_archive_that_is_a_mount_point_fails(write_config):
    config = write_config("control = 'sqlite'\nsqlite = 'control.db'\narchive = '/proc'")
    assert "it is a mount point" in said(doctor("--config", config, "--host", "h0", exits=1), "archive")


def test_a_missing_archive_directory_fails(write_config):
    config = write_config("control = 'sqlite'\nsqlite = 'control.db'\narchive = 'unmounted/run'")
    assert "no such directory" in said(doctor("--config", config, "--host", "h0", exits=1), "archive")


def test_a_running_cluster_is_not_faulted_for_its_own_ports(scene):
    findings = doctor("--dir", scene.cluster.dir, "--host", "h1", "--rollouts", 10, exits=exit_for_tmp(scene))
    assert said(findings, "ports") == "[ok] Its node is running. None"
    assert said(findings, "network").count("[ok]") == 2


def exit_for_tmp(scene):
    """Some machines keep /tmp in memory, which rightly fails."""
    kind = subprocess.check_output(["stat", "-f", "-c", "%T", scene.cluster.dir], text=True)
    return int(kind.strip() == "tmpfs")


def test_a_disk_that_is_memory_or_full_or_no_directory_fails(write_config):
    def disk(**settings):
        return said(doctor("--config", write_config(**settings), "--host", "h0", exits=1), "disk")

    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        assert "[fail] It is on tmpfs" in disk(directory=memory)
    assert "[fail] It cannot be written" in disk(directory="rollbook.toml/data")
    assert "[fail]" in disk(more=f"control = 'sqlite'\nsqlite = 'c.db'\n[disk]\nfull_mib = {2**40}")


@pytest.mark.parametrize(
    ("times", "level"), [([0.001] * 9, "ok"), ([0.03] * 9, "warn"), ([0.001] * 8 + [0.4], "warn")]
)
def test_slow_syncs_bring_a_warning(times, level):
    assert machine.judge_syncs(Check("fsync", "d"), times).level == level


@pytest.mark.parametrize(
    ("version", "level"),
    {
        "3.3.25": "fail",
        "3.4.41": "warn",
        "3.4.42": "ok",
        "3.5.16": "warn",
        "3.5.28": "ok",
        "3.6.8": "warn",
        "3.6.9": "ok",
        "3.7.1": "ok",
        "3.8.0": "warn",
    }.items(),
)
def test_versions_of_etcd(version, level):
    assert etcd.judge(Check("etcd", "e"), f"etcd Version: {version}\nGo Version: go1.19.8").level == level


def test_it_reads_the_version_of_the_real_etcd_and_of_one_elsewhere(write_config, tmp_path):
    real = subprocess.check_output(["etcd", "--version"], text=True).split()[2]
    findings = doctor("--config", write_config(""), exits=1)
    assert f"Version {real}" in said(findings, "etcd") and "rollbook init" in said(findings, "config")
    assert "no `etcd`" in said(doctor("--config", write_config(""), exits=1, env={"PATH": ""}), "etcd")

    async def version(request):
        return web.Response(text='{"etcdserver":"3.3.1","etcdcluster":"3.3.0"}')

    app = web.Application()
    app.router.add_get("/version", version)
    with serving(app) as url:
        config = write_config(f"etcd = ['{url}', 'http://127.0.0.1:{write_config.port + 90}']")
        found = said(doctor("--config", config, exits=1), "etcd")
    assert "[fail] Version 3.3.1" in found and "[fail] It did not answer" in found


@pytest.mark.parametrize(("lacks", "found"), [("range", "a read failed"), ("txn", "a transaction failed")])
def test_an_etcd_that_refuses_the_runs_requests_fails(write_config, lacks, found):
    async def answer(request):
        if request.path.endswith(lacks):
            raise web.HTTPNotFound
        return web.json_response({"etcdserver": "3.5.28"})

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", answer)
    with serving(app) as url:
        told = said(doctor("--config", write_config(f"etcd = ['{url}']"), exits=1), "etcd")
    assert "[fail]" in told and found in told


def test_a_lone_model_server_is_asked_with_both_keys(monkeypatch, upstream):
    asked = []

    async def tokens(url, settings, model):
        asked.append((settings.api_key, settings.admin_api_key))
        return Check("token ids", url).ok("Fine.")

    monkeypatch.setattr("rollbook.doctor.engine.tokens", tokens)
    keys = {"ROLLBOOK_UPSTREAM_KEY": "usual", "ROLLBOOK_UPSTREAM_ADMIN_KEY": "admin"}
    CliRunner().invoke(commands, ["doctor", "--upstream", upstream.url], env=keys)
    assert asked == [("usual", "admin")]


def drop_ids(answer):
    del answer["choices"][0]["token_ids"]


def drop_logprobs(answer):
    answer["choices"][0]["logprobs"] = None


def retokenize(answer):
    answer["prompt_token_ids"][0] = len(answer["prompt_token_ids"])


@pytest.mark.parametrize(
    ("harm", "exits", "expected"),
    [
        (lambda answer: None, 0, "[ok] stub gave"),
        (drop_ids, 1, "return_token_ids"),
        (drop_logprobs, 1, "but 0 logprobs"),
        (lambda answer: answer["usage"].update(prompt_tokens=9999), 1, "usage.prompt_tokens"),
        (lambda answer: answer["choices"][0]["message"].update(tool_calls=[7]), 1, "its message"),
        (lambda answer: answer.update(system_fingerprint="vllm-0.32.0-0a1b2c3d"), 1, "vLLM 0.33"),
        (retokenize, 0, "token-in mode"),
    ],
)
def test_engines(harm, exits, expected):
    @web.middleware
    async def alter(request, handler):
        answer = json.loads((await handler(request)).body)
        if request.method == "POST":
            harm(answer)
        return web.json_response(answer)

    app = make_app(Model())
    app.middlewares.append(alter)
    with serving(app) as url:
        assert expected in said(doctor("--upstream", f"{url}/v1/", exits=exits), "engine")


@pytest.mark.parametrize(
    "lacks, exits, expected",
    [(None, 0, "[ok]"), ("ids", 1, "--enable-prompt-token-ids"), ("derender", 0, "--enable-scale-out")],
)
def test_the_options_that_vllm_needs(lacks, exits, expected):
    @web.middleware
    async def as_vllm(request, handler):
        if request.path.endswith(f"/{lacks}"):
            return web.Response(status=501)
        body = await request.read()
        answer = json.loads((await handler(request)).body)
        if body and lacks != "ids":
            answer |= json.loads(body).get("kv_transfer_params", {})
        return web.json_response(answer | {"kv_transfer_params": None, "system_fingerprint": "vllm-0.36.0"})

    app = make_app(Model())
    app.middlewares.append(as_vllm)
    with serving(app) as url:
        assert expected in said(doctor("--upstream", url, exits=exits), "engine")


def test_a_router_is_noticed_and_its_servers_are_named():
    async def workers(request):
        kinds = {"http://gpu0:8000": "regular", "http://gpu1:8000": "prefill"}
        return web.json_response({"workers": [{"url": url, "worker_type": kinds[url]} for url in kinds]})

    app = make_app(Model())
    app.router.add_get("/workers", workers)
    with serving(app) as url:
        assert "`rollbook engine set http://gpu0:8000/v1`" in said(
            doctor("--upstream", url, exits=0), "router"
        )


def test_an_engine_that_is_down_or_misnamed(upstream):
    with port_block() as port:
        found = said(doctor("--upstream", f"http://me:hunter2@127.0.0.1:{port}/v1", exits=1), "engine")
    assert "Start it" in found
    assert "ends in /v1" in said(doctor("--upstream", upstream.url.replace("/v1", "/v2"), exits=1), "engine")


def test_an_engine_that_refuses_the_key_and_quotes_it():
    async def refuse(request):
        return web.json_response({"error": f"Bad key: {request.headers['Authorization']}"}, status=401)

    app = web.Application()
    app.router.add_get("/v1/models", refuse)
    with serving(app) as url:
        environment = os.environ | {"ROLLBOOK_UPSTREAM_KEY": "hunter2"}
        found = said(doctor("--upstream", f"{url}/v1", exits=1, env=environment), "engine")
    assert "It answered 401: Bad key: Bearer [key]" in found and "`api_key`" in found


def test_bad_usage(tmp_path):
    for arguments in [], ["--proxy", "127.0.0.1:8080"], ["--dir", tmp_path, "--proxy", "ftp://127.0.0.1"]:
        assert doctor(*arguments, exits=2) == []
    assert "No such file" in said(doctor("--dir", tmp_path, exits=1), "config")


@contextmanager
def proxy_without(program, setting, cluster, directory, monkeypatch, *, hides=False):
    example = proxies._configuration
    monkeypatch.setattr(proxies, "_configuration", lambda *given: example(*given).replace(setting, ""))
    with asyncio.Runner() as loop:
        stack = AsyncExitStack()
        running = proxies.running_proxy(Proxy(program, hides), directory, cluster.workers)
        try:
            yield loop.run(stack.enter_async_context(running))
        finally:
            loop.run(stack.aclose())


@pytest.mark.parametrize(
    ("program", "hides", "without", "expected"),
    [
        ("nginx", False, "", "[ok] Workers notice"),
        ("haproxy", False, "", "[ok] Workers notice"),
        ("nginx", True, "", "[fail] It hides a client that closes"),
        ("haproxy", True, "", "[fail] It hides a client that closes"),
        ("nginx", False, "so_keepalive=1:1:2", "[warn] It hides a client that vanishes"),
        ("haproxy", False, "option clitcpka\n", "[warn] It hides a client that vanishes"),
        ("nginx", False, "client_max_body_size 64m;", "[fail] A request of 4 MiB did not get through"),
    ],
)
def test_proxies(scene, tmp_path, monkeypatch, program, hides, without, expected):
    cluster, before = scene.cluster, scene.cluster.get("/v1/calls").rows()
    with proxy_without(program, without, cluster, tmp_path / "proxy", monkeypatch, hides=hides) as url:
        exits = int("[fail]" in expected) or exit_for_tmp(scene)
        found = said(doctor("--dir", cluster.dir, "--rollouts", 10, "--proxy", url, exits=exits), "proxy")
    assert expected in found and found.count("[fail]") == expected.count("[fail]")
    assert cluster.get("/v1/calls").rows() == before


def test_a_worker_passes_as_a_proxy_and_anything_else_is_no_verdict(scene, upstream):
    cluster = scene.cluster
    with port_block() as port:
        urls = cluster.workers[0], upstream.url, f"127.0.0.1:{port}"
        found = said(doctor("--dir", cluster.dir, *(f"--proxy={url}" for url in urls), exits=1), "proxy")
    assert found.startswith("[ok]") and "[fail] It answered" in found and "[fail] Cannot connect" in found
    assert fetch("POST", f"{cluster.workers[0]}/r/a/v1/probe", {}, bearer("wrong")).status == 401
