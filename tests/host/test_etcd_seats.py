"""When a spare host takes the seat of a member whose host still runs, and when it removes that member."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from rollbook.core.cluster.run import Run
from rollbook.host import etcd_member, etcd_seats
from rollbook.host.etcd_member import Member
from rollbook.host.etcd_seats import STUCK_LOOKS, Seats
from tests.host.support import make_config

HOSTS = ("h0", "h1", "h2", "h3")


class Spare:
    """Host h3, with a clock that moves only when it looks. It stands in for the view and for etcd too."""

    def __init__(self, directory, patch):
        config = make_config(directory, 20_000, len(HOSTS))
        config.host_dir("h3").mkdir()
        self.urls = {host: config.etcd_urls(host) for host in HOSTS}
        self.run = Run("c", HOSTS, 2, seats=HOSTS[:3], roster={f"{host}/w0": Mock() for host in HOSTS})
        self.out, self.reaches, self.caught_up, self.time, self.changes = {"h2"}, True, False, 0, []
        self.member = Member(config, "h3", "etcd", -1)
        self.member._seats._open = Mock(), self
        self.refresh = AsyncMock()
        patch.setattr(etcd_seats, "now", lambda: self.time)
        patch.setattr(etcd_seats, "listens", AsyncMock(side_effect=lambda *_, **__: self.reaches))

    async def look(self, times, every_s):
        for _ in range(times):
            self.time += every_s
            await self.member._seats._offer(self, self, [])
        return self.run.seats

    async def update(self, decide):
        if change := decide(self.run, None):
            self.run = change.run

    async def those_in_quorum(self, urls):
        return [url for url in urls if url not in {self.urls[host][0] for host in self.out}]

    async def answers(self, _):
        return self.caught_up

    async def members(self, _):
        return [
            {"ID": host, "name": host, "clientURLs": [client], "peerURLs": [peer], "isLearner": host == "h3"}
            for host, (client, peer) in self.urls.items()
        ]

    async def change(self, _, action, request):
        self.changes.append((action, request["ID"]))


@pytest.fixture
def spare(tmp_path, monkeypatch):
    return Spare(tmp_path, monkeypatch)


async def test_a_stuck_member_is_removed_only_once_the_new_one_has_caught_up(spare):
    assert await spare.look(130, 1) == ("h0", "h1", "h3")
    await spare.member._seats.make_room(spare, "")
    await spare.member._promote(spare, "")
    assert spare.changes == []
    spare.caught_up = True
    await spare.member._promote(spare, "")
    assert spare.changes == [("remove", "h2"), ("promote", "h3")]


async def test_a_learner_whose_host_has_died_keeps_nobody_else_from_joining(spare, monkeypatch):
    monkeypatch.setattr(etcd_member, "now", lambda: spare.time)
    for spare.time in (0, etcd_member.CATCH_UP_LIMIT_S, etcd_member.CATCH_UP_LIMIT_S + 1):
        assert spare.changes == []
        await spare.member._drop_stale_learner(spare, "")
    assert spare.changes == [("remove", "h3")]


async def test_a_slow_member_keeps_its_seat_if_it_reads_now_and_then(spare):
    for _ in range(3):
        spare.out = {"h2"}
        await spare.look(110, 1)
        spare.out = set()
        assert await spare.look(1, 1) == HOSTS[:3]


async def test_a_spare_that_stood_still_blames_nobody_for_that_time(spare):
    assert await spare.look(STUCK_LOOKS, 3600) == HOSTS[:3]


@pytest.mark.parametrize("lacks", ["that host", "two members"])
async def test_a_spare_with_a_cut_link_of_its_own_takes_no_seat(spare, lacks):
    spare.reaches, spare.out = (False, {"h2"}) if lacks == "that host" else (True, {"h1", "h2"})
    assert await spare.look(300, 1) == HOSTS[:3]


async def test_the_only_member_keeps_its_seat_however_slow_it_is(spare):
    spare.run = replace(spare.run, seats=("h2",), draining=("h0", "h1"))
    await spare.member._seats.read([])
    assert await spare.look(300, 1) == ("h2",)


async def test_an_old_disk_looks_for_the_members_where_the_file_has_them_too(spare):
    spare.run = replace(spare.run, sites=dict.fromkeys(HOSTS, ("127.0.0.2", 20_000)))
    await spare.member._seats.read([])
    assert spare.member._seats.elsewhere == [spare.urls[host][0] for host in HOSTS[:3]]


@pytest.mark.parametrize(("sound", "seats"), [("h0 h1 h2", ("h0",)), ("h1 h2", ("h1",)), ("", HOSTS[:3])])
async def test_the_member_that_stays_alone_was_read_back(spare, monkeypatch, sound, seats):
    urls = [spare.urls[host][0] for host in sound.split()]
    monkeypatch.setattr(etcd_seats, "contents", AsyncMock(side_effect=lambda _, url: url in urls or None))
    spare.run = replace(spare.run, draining=("h2", "h3"))
    member = Seats(spare.member._config, "h0")
    member._open = Mock(), spare
    await member.tidy(spare, "")
    assert spare.run.seats == seats
