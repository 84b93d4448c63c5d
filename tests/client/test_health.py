"""Which worker `base_url` gives."""

import socket
import threading
from collections import Counter
from contextlib import ExitStack

import pytest
from aiohttp import web

from rollbook import Rollbook
from rollbook.client import health, transport
from rollbook.client.shares import Shares
from tests.support.threaded import serving
from tests.support.waiting import until


class Worker:
    def __init__(self, stack):
        self.status, self.asked, self.named = 200, 0, []
        self.says, self.steps, self.reopened = {}, 0, []
        app = web.Application()
        app.router.add_get("/{path:.*}", self.handle)
        app.router.add_post("/v1/checkpoints/{name}/{step}", self.take_step)
        self.url = stack.enter_context(serving(app))

    async def take_step(self, request):
        if request.match_info["step"] == "reopen":
            self.reopened += (await request.json())["rollouts"]
            return web.json_response({"sending": None})
        self.steps += 1
        state = {"prepare": "prepared", "commit": "committed"}[request.match_info["step"]]
        found = {"name": request.match_info["name"], "state": state, "epoch": 1, "timeline": 1}
        return web.json_response(found, status=self.status, headers=self.says)

    async def handle(self, request):
        if request.path == "/v1/timeline":
            return web.json_response({"timeline": 1, "named": self.named})
        if request.path == "/v1/hosts":
            host = {
                "name": self.url,
                "state": "active",
                "running": True,
                "copies": 0,
                "leads": 0,
                "etcd": False,
            }
            hosts = {"hosts": [host], "moves": [], "balanced": True, "etcd_moving": False}
            return web.json_response(hosts, headers=self.says)
        self.asked += 1
        return web.Response(status=self.status, headers=self.says)


@pytest.fixture
def workers():
    with ExitStack() as stack:
        yield [Worker(stack) for _ in range(3)]


def shares(book):
    return Counter(book.base_url(f"r{n}").partition("/r/")[0] for n in range(300))


@pytest.mark.parametrize("fault", ["refuses", "is silent"])
def test_a_dead_workers_rollouts_are_shared_among_the_rest(workers, fault, monkeypatch):
    monkeypatch.setattr(health, "FRESH_S", 3600)
    monkeypatch.setattr(health, "SEARCH_S", 3600)
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        if fault == "is silent":
            dead.listen()
        found = shares(Rollbook([*(each.url for each in workers), f"127.0.0.1:{dead.getsockname()[1]}"], "t"))
    assert found.keys() == {each.url for each in workers} and max(found.values()) < 130
    assert [each.asked for each in workers] == [1, 1, 1]


def test_a_silent_host_with_many_workers_gets_no_rollout(workers):
    with ExitStack() as stack:
        silent = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(12)]
        urls = [workers[0].url, *(f"127.0.0.1:{each.getsockname()[1]}" for each in silent)]
        assert shares(Rollbook(urls, "t")).keys() == {workers[0].url}


def test_after_an_outage_the_first_url_is_of_a_worker_that_came_back(workers, monkeypatch):
    book = Rollbook([each.url for each in workers], "t")
    for each in workers:
        each.status = 503
    first = book.base_url("r")
    back = next(each for each in workers if not first.startswith(f"{each.url}/"))
    until(lambda: not any(each.name == "rollbook-health" for each in threading.enumerate()), "the answers")
    back.status = 200
    monkeypatch.setattr(health, "RECHECK_S", 0)
    assert book.base_url("r") == f"{back.url}/r/r/v1"


def test_a_worker_loses_its_rollouts_while_it_is_unwell(workers, monkeypatch):
    monkeypatch.setattr(health, "RECHECK_S", 0.05)
    book = Rollbook([each.url for each in workers], "t")
    before = shares(book)
    workers[1].status = 503
    until(lambda: workers[1].url not in shares(book), "it to be left out")
    workers[1].status = 200
    until(lambda: shares(book) == before, "it to get them back")


def test_a_worker_that_is_behind_gets_no_new_rollout_unless_all_are(workers):
    book = Rollbook([each.url for each in workers], "t")
    before = shares(book)
    workers[1].says = {"Rollbook-Behind": "1"}
    until(lambda: workers[1].url not in shares(book), "it to be left out")
    workers[0].says = workers[2].says = workers[1].says
    until(lambda: shares(book) == before, "each to keep its own")
    workers[2].says = {}
    until(lambda: shares(book).keys() == {workers[2].url}, "the one that has caught up to get all")


def test_a_worker_gets_fewer_new_rollouts_only_while_it_is_busier_than_most(workers):
    def say(*busy):
        for worker, each in zip(workers, busy, strict=True):
            worker.says = {"Rollbook-Busy": str(each)}

    book, slow = Rollbook([each.url for each in workers], "t"), workers[1].url
    before = shares(book)
    for even in (80, 90, 80), (5, 25, 5), (40, "very", 40):
        say(40, 90, 40)
        until(lambda: 0 < shares(book)[slow] < before[slow] / 2, "it to get fewer")
        say(*even)
        until(lambda: shares(book) == before, "each to keep its own")


@pytest.mark.parametrize(("count", "share"), [(31, 1), (32, 0.25)])
def test_the_coordinator_is_spared_where_the_others_hardly_notice(count, share):
    urls = [f"http://worker{n}.invalid" for n in range(count)]
    first, *others = (sum(Shares().takes(url, f"r{n}", urls) for n in range(1000)) for url in urls)
    assert first == pytest.approx(1000 * share, abs=50) and set(others) == {1000}


def test_the_trainer_goes_on_to_the_next_worker_after_one_that_is_behind(workers):
    book = Rollbook([each.url for each in workers], "t")
    workers[0].says = {"Rollbook-Behind": "1"}
    assert [book.hosts().hosts[0].name for _ in range(3)] == [workers[n].url for n in (0, 1, 1)]


def take_checkpoints(book, workers, count):
    """Returns how many steps each worker has been asked for in all. A trainer asks other things too."""
    for _ in range(count):
        book.hosts()
        with book.checkpoint("c"):
            book.hosts()
    return [each.steps for each in workers]


def test_checkpoints_keep_to_one_worker_while_all_are_behind(workers):
    for each in workers:
        each.says = {"Rollbook-Behind": "1"}
    assert take_checkpoints(Rollbook([each.url for each in workers], "t"), workers, 5) == [10, 0, 0]


def test_they_leave_one_that_stays_behind_for_one_that_is_not(workers):
    book = Rollbook([each.url for each in workers], "t")
    workers[0].says = workers[1].says = {"Rollbook-Behind": "1"}
    assert take_checkpoints(book, workers, 2) == [4, 0, 0]
    assert take_checkpoints(book, workers, 3) == [6, 0, 4]


def test_they_stay_with_the_worker_that_took_over(workers):
    book = Rollbook([each.url for each in workers], "t")
    workers[0].status = 503
    assert take_checkpoints(book, workers, 2) == [1, 4, 0]


def test_no_reopening_is_sent_to_a_worker_that_is_silent_or_behind(workers, monkeypatch):
    def snapshot(rollout):
        """It waits until the one before has been reopened."""
        until(lambda: sum(len(each.reopened) for each in workers) == len(taken), "a reopening")
        taken.append(rollout)

    monkeypatch.setattr(transport, "SILENT_AFTER_S", 3600)
    taken, workers[2].says = [], {"Rollbook-Behind": "1"}
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = [each.url for each in workers]
        book = Rollbook([urls[0], f"127.0.0.1:{silent.getsockname()[1]}", *urls[1:]], "t")
        with book.checkpoint("c") as pause:
            pause.each(snapshot, [f"r{n}" for n in range(40)], at_once=1)
    assert not pause.failures and [bool(each.reopened) for each in workers] == [True, True, False]


def test_the_clusters_name_takes_the_place_of_its_workers(workers):
    workers[0].named = ["https://book.invalid:8400", "https://book.invalid:8401"]
    assert shares(Rollbook([each.url for each in workers], "t")).keys() == set(workers[0].named)
