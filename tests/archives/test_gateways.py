"""Real clusters whose way to the bucket misbehaves."""

import asyncio
import json
import re
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from rollbook.archive import upkeep
from rollbook.archive.files import Archive
from rollbook.archive.stores import announced_deletion, open_store
from rollbook.core.errors import ApiError
from rollbook.doctor.archive import usable
from tests.archives.support import loaded, rollbook, save
from tests.support.scene import Checkpoint
from tests.support.waiting import until

QUOTA = 403, b"<Error><Code>QuotaExceeded</Code></Error>"


@pytest.fixture
def gateway(aws):
    """It passes a request on to the bucket, unless `instead(method, path)` gives a status and a body."""

    class Handler(BaseHTTPRequestHandler):
        def answer(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if own := (server.at_quota and self.command == "PUT" and sent and QUOTA) or server.instead(
                self.command, self.path
            ):
                status, body, headers = *own, {"ETag": '"page"', "Content-Length": len(own[1])}
            else:
                passed_on = {k: v for k, v in self.headers.items() if k.lower() not in server.drops}
                bucket = HTTPConnection(aws["AWS_ENDPOINT_URL"].removeprefix("http://"), timeout=60)
                bucket.request(self.command, self.path, sent, passed_on)
                with bucket.getresponse() as got:
                    status, body, headers = got.status, got.read(), dict(got.headers)
                bucket.close()
            self.send_response_only(status)
            for header in (headers | {"Connection": "close"}).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body * (self.command != "HEAD"))

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.instead, server.url = lambda *_: None, f"http://127.0.0.1:{server.server_port}"
        server.drops, server.at_quota = (), False
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def listed(location):
    return [json.loads(line) for line in rollbook("archive", "list", location, "--json").splitlines()]


@pytest.mark.parametrize(("pages", "error"), [(1, (409, "name_taken")), (100, (424, "archive_unavailable"))])
def test_a_page_in_place_of_a_manifest_does_not_get_it_replaced(gateway, new_scene, tmp_path, pages, error):
    location, owner = f"s3://runs/{tmp_path.name}", new_scene()
    owner.agent().turn()
    save(first := owner.checkpoint().take(), location).ok()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", gateway.url)
        namesake = Checkpoint(new_scene(), first.name).take()
    answers = iter([(200, b"<html>Down for maintenance</html>")] * pages)
    gateway.instead = lambda method, path: method == "GET" and ".manifest" in path and next(answers, None)
    assert save(namesake, location).error == error
    assert [each["counts"]["delivered"] for each in listed(location)] == [1]


def test_the_other_hosts_save_and_load_for_one_that_cannot_use_the_bucket(gateway, new_scene, tmp_path):
    location = f"s3://runs/{tmp_path.name}"
    scene = new_scene(hosts=3, options=["--archive", location])
    cluster, calls = scene.cluster, {agent.turn() for agent in scene.agents(12)}
    cut_off, sound, _ = cluster.hosts
    gateway.instead = lambda *_: (403, b"<Error><Code>AccessDenied</Code></Error>")
    cut_off.kill()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", gateway.url)
        cut_off.restart()
    cluster.wait_until_healthy()
    checkpoint = scene.checkpoint().take()
    until(lambda: listed(location), cluster.logs)
    cluster.next_worker = lambda: sound.workers[0]
    cluster.request("DELETE", checkpoint.path).ok()
    assert set(loaded(scene, checkpoint, location).kinds()) == calls
    assert "That was on host h0" in "".join(log.read_text() for log in cluster.dir.glob("*/*.log"))


def test_a_bucket_with_no_conditional_deletion_is_pruned(gateway, new_scene, tmp_path, monkeypatch):
    save(checkpoint := new_scene().checkpoint().take(), location := f"s3://runs/{tmp_path.name}").ok()
    monkeypatch.setenv("AWS_ENDPOINT_URL", gateway.url)
    gateway.instead = lambda method, _: method == "DELETE" and (501, b"<Code>NotImplemented</Code>")
    rollbook("archive", "prune", location, "--drop", checkpoint.name)
    assert not listed(location)


@pytest.fixture
def behind(gateway, monkeypatch, tmp_path):
    """An archive that this process reaches through the gateway."""
    monkeypatch.setenv("AWS_ENDPOINT_URL", gateway.url)
    return f"s3://runs/{tmp_path.name}"


def test_nothing_is_saved_to_a_bucket_that_ignores_if_none_match(gateway, behind, new_scene):
    gateway.drops = ("if-none-match",)
    refusal = save(checkpoint := new_scene().checkpoint().take(), behind)
    assert refusal.error == (424, "archive_unavailable") and b"If-None-Match" in refusal.body
    assert not listed(behind)
    gateway.drops = ()
    save(checkpoint, behind).ok()


@pytest.mark.parametrize("server", ["heeds it", "ignores it", "refuses it"])
async def test_a_deletion_is_announced_unless_the_bucket_heeds_if_match(gateway, behind, server):
    store, name = open_store(behind), "checkpoints/a.manifest"
    await store.write(name, b"old")
    gateway.drops = ("if-match",) * (server == "ignores it")
    answers = iter([(501, b"<Error><Code>NotImplemented</Code></Error>")] * (server == "refuses it"))
    gateway.instead = lambda method, _: method == "DELETE" and next(answers, None)
    async with store.deleting(name) as delete:
        assert bool(await announced_deletion(store, name)) == (server != "heeds it")
        assert await delete()
    assert not await store.entries("checkpoints") and not await store.entries("busy")


def test_a_bucket_at_its_quota_can_be_pruned(gateway, behind, new_scene):
    scene = new_scene()
    for _ in range(2):
        scene.agent().turn()
        save(last := scene.checkpoint().take(), behind).ok()
    gateway.at_quota = True
    rollbook("archive", "prune", behind, "--keep", 1)
    rollbook("archive", "verify", behind)
    rollbook("archive", "prune", behind, "--drop", last.name)
    assert not asyncio.run(open_store(behind).entries("data"))


@pytest.mark.xfail(strict=True, raises=ApiError, reason="A prune's markers are what fences it from saves.")
async def test_a_store_that_takes_not_even_an_empty_file_can_be_pruned(gateway, behind):
    await open_store(behind).write(f"data/{0:032}.pack", b"of an unfinished save")
    gateway.instead = lambda method, _: method == "PUT" and QUOTA
    assert (await upkeep.prune(Archive(behind), 1, ())).files


DENIED = 403, b"<Error><Code>AccessDenied</Code></Error>"


@pytest.mark.parametrize(
    ("drops", "denied", "level", "found"),
    [
        ((), "nothing", "ok", "can be written"),
        (("if-match",), "nothing", "warn", "If-Match"),
        (("if-none-match",), "nothing", "fail", "If-None-Match"),
        (("range",), "nothing", "fail", "cannot read a part"),
        ((), "PUT ", "fail", "cannot write"),
        ((), "GET .*probe", "fail", "AccessDenied"),
        ((), "list-type", "fail", "cannot list"),
        ((), "POST |DELETE ", "fail", "cannot delete"),
    ],
)
async def test_the_doctor_tries_all_that_a_run_needs_of_a_bucket(
    gateway, behind, drops, denied, level, found
):
    gateway.drops = drops
    gateway.instead = lambda method, path: re.search(denied, f"{method} {path}") and DENIED
    finding = await usable(behind)
    assert finding.level == level and found in finding.found, finding


async def test_the_doctor_leaves_nothing_in_a_directory(tmp_path):
    assert (await usable(str(tmp_path))).level == "ok" and not list(tmp_path.iterdir())
