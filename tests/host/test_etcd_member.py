"""A managed member comes back safely, whatever has become of its disk."""

import asyncio
import os
import re
import shutil
import signal
import socket
import subprocess
from contextlib import aclosing, closing, nullcontext, suppress
from random import Random
from unittest.mock import AsyncMock, Mock
from urllib.parse import urlsplit

import msgspec
import pytest
from msgspec.structs import replace

from rollbook.adapters.control_store.control import control_copy_ready, open_control
from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.etcd_peers import Peer, Peers
from rollbook.adapters.control_store.etcd_seen import Note, last_seen
from rollbook.config import ConfigError
from rollbook.core.cluster.hosts import register
from rollbook.core.cluster.run import Run
from rollbook.core.cluster.versions import set_weights
from rollbook.host import etcd_member, moves
from rollbook.host.etcd_member import Member
from rollbook.host.etcd_recovery import recover_etcd
from rollbook.host.etcd_stand_in import has_data, standing_in
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.protocol.waiting import beside
from rollbook.server import keeper
from tests.control.support import put_when_up, read_when_up, values
from tests.host.etcd_cluster import HOSTS, etcd_cluster
from tests.host.support import ROLLBOOK, Groups, eventually, is_listening, make_config
from tests.support.ports import port_block


@pytest.fixture
def cluster(tmp_path):
    with etcd_cluster(tmp_path) as started:
        yield started


async def put(cluster, key):
    async with open_control(cluster.config) as store:
        await put_when_up(store, key, b"x")


async def keys_at(cluster, host):
    async with aclosing(
        EtcdStore([cluster.urls[host]], "rollbook/", initialize=False, tls=cluster.tls)
    ) as store:
        return set(await values(store, ""))


@pytest.mark.parametrize("disk", ["whole", "old", "empty", "corrupt"])
async def test_a_member_returns_under_a_new_identity_and_can_stand_in_for_another(cluster, tmp_path, disk):
    directory = cluster.config.host_dir("h0")
    await put(cluster, "early")
    before = await cluster.identities("h1")
    shutil.copytree(directory, tmp_path / "old")
    await put(cluster, "late")
    cluster.kill("h0")
    await put(cluster, "away")
    if disk in ("old", "empty"):
        cluster.erase("h0")
    if disk == "old":
        shutil.copytree(tmp_path / "old", directory)
    if disk == "corrupt":
        next(directory.rglob("*.wal")).write_bytes(b"garbage" * 100)

    cluster.start("h0")
    cluster.wait_for_votes()
    after = await cluster.identities("h0")
    assert {host for host in after if after[host] != before[host]} == {"h0"}
    cluster.kill("h1")
    await put(cluster, "back")
    assert await keys_at(cluster, "h0") == {"early", "late", "away", "back"}


@pytest.mark.parametrize("step", ["remove", "wipe", "add", "start, before promote", "promote"])
@pytest.mark.parametrize("others", ["stay up", "crash too"])
async def test_a_crash_at_any_step_of_rejoining_is_recovered(cluster, step, others):
    await put(cluster, "a")
    cluster.kill("h0")
    await put(cluster, "b")
    cluster.start("h0", crash_after=step)
    cluster.wait_for_crash("h0")
    if others == "crash too":
        cluster.kill("h1", "h2")
        cluster.start("h1", "h2")
    cluster.start("h0")
    cluster.wait_for_votes()
    assert await keys_at(cluster, "h0") == {"a", "b"}
    assert set(await cluster.identities("h0")) == set(HOSTS)


async def test_after_a_power_cut_any_two_disks_will_do(cluster):
    await put(cluster, "a")
    cluster.kill(*HOSTS)
    cluster.start("h1", "h2")
    assert await keys_at(cluster, "h2") == {"a"}


@pytest.mark.parametrize("lost", ["h0", "h2"])
async def test_after_a_power_cut_an_empty_disk_neither_founds_nor_votes(cluster, lost):
    second, third = (host for host in HOSTS if host != lost)
    await put(cluster, "a")
    cluster.kill(*HOSTS)
    cluster.erase(lost)
    cluster.start(lost)
    await asyncio.sleep(2)
    cluster.start(second)
    await eventually(lambda: "etcd has no data here" in cluster.log(lost))
    assert "etcd has pid" not in cluster.log(lost)
    assert not control_copy_ready(cluster.config, second)

    cluster.start(third)
    cluster.wait_for_votes()
    assert await keys_at(cluster, lost) == {"a"}


async def test_two_empty_disks_do_not_outvote_the_one_with_data(cluster):
    await put(cluster, "a")
    cluster.kill(*HOSTS)
    cluster.erase("h0")
    cluster.erase("h1")
    cluster.start(*HOSTS)
    await eventually(lambda: "etcd has no data here" in cluster.log("h0"))
    assert "etcd has pid" not in cluster.log("h0") + cluster.log("h1")


async def test_a_disk_from_before_an_earlier_rejoin_is_replaced_after_a_power_cut(cluster, tmp_path):
    cluster.kill("h0")
    shutil.copytree(cluster.config.host_dir("h0"), tmp_path / "old")
    await put(cluster, "a")
    cluster.start("h0")
    cluster.wait_for_votes()
    await put(cluster, "b")
    cluster.kill(*HOSTS)
    cluster.erase("h0")
    shutil.copytree(tmp_path / "old", cluster.config.host_dir("h0"))
    cluster.start("h0")
    await eventually(lambda: "starts from its disk" in cluster.log("h0"))
    cluster.start("h1", "h2")
    cluster.wait_for_votes()
    assert await keys_at(cluster, "h0") == {"a", "b"}


@pytest.mark.parametrize("step", ["add", "start, before promote", "promote"])
async def test_a_first_start_stores_nothing_until_all_vote_and_survives_interruption(tmp_path, step):
    with etcd_cluster(tmp_path, started=False) as cluster:
        cluster.start("h0", "h2")
        cluster.start("h1", crash_after=step)
        cluster.wait_for_crash("h1")
        async with open_control(cluster.config) as store:
            with pytest.raises(ControlUnavailable):
                await store.swap({}, {"early": b"x"})
        cluster.kill(*HOSTS)
        cluster.start(*HOSTS)
        cluster.wait_for_votes()
        await put(cluster, "a")
        assert await keys_at(cluster, "h2") == {"a"}


async def test_no_connection_to_the_stand_in_stays_open_to_hide_etcd(tmp_path):
    """One that was still in its handshake was kept alive, and its member never saw the founder start."""
    with etcd_cluster(tmp_path, started=False) as cluster:
        cluster.config.host_dir("h0").mkdir()
        urls = cluster.config.etcd_urls("h0")
        where = urlsplit(urls[1])
        async with standing_in(cluster.config, "h0"):
            reader, writer = await asyncio.open_connection(where.hostname, where.port)
            async with aclosing(Peers(cluster.tls)) as peers:
                assert await peers.state(*urls) is Peer.BLANK
        await writer.start_tls(cluster.tls, server_hostname=where.hostname)
        writer.write(b"POST /v3/kv/range HTTP/1.1\r\nHost: h0\r\nContent-Length: 0\r\n\r\n")
        assert b"Connection: close" in await reader.readuntil(b"\r\n\r\n")
        writer.close()


async def test_the_stand_in_takes_no_connection_from_a_keeper_or_worker(tmp_path):
    """Their handshakes kept it from answering the other members, and etcd was never founded."""
    with etcd_cluster(tmp_path, started=False) as cluster:
        cluster.config.host_dir("h0").mkdir()
        async with standing_in(cluster.config, "h0"):
            assert not is_listening(urlsplit(cluster.urls["h0"]).port)


async def test_a_member_keeps_its_data_from_a_quorum_that_has_lost_writes(cluster, tmp_path):
    config = cluster.config
    async with open_control(config) as store:
        await (view := View(store, Random(0))).found(Run("cluster", HOSTS, 1))
    cluster.kill(*HOSTS)
    for host in HOSTS[1:]:
        shutil.copytree(config.host_dir(host), tmp_path / f"old-{host}")
    cluster.start("h0", "h1")
    async with open_control(config) as store:
        await read_when_up(store, "live/")
        await (view := View(store, Random(0))).update(lambda run, _: set_weights(run, "confirmed", None))
    with beside(Note(config, "h0", view).keep()):
        await eventually(lambda: last_seen(config, "h0"))
    cluster.kill("h0", "h1")
    for host in HOSTS[1:]:
        cluster.erase(host)
        shutil.copytree(tmp_path / f"old-{host}", config.host_dir(host))
    cluster.start("h1", "h2")
    await eventually(lambda: all(control_copy_ready(config, host) for host in HOSTS[1:]))
    async with open_control(config) as store:  # The serials are then level.
        await View(store, Random(1)).update(lambda run, _: set_weights(run, "another", None))
    cluster.start("h0")
    await eventually(lambda: "this member stays out" in cluster.log("h0"))
    assert has_data(config, "h0") and "etcd has pid" not in cluster.log("h0")


async def lose_two_disks_and_recover(cluster):
    cluster.kill(*HOSTS)
    for host in HOSTS[1:]:
        cluster.erase(host)
    cluster.start("h1")
    async with aclosing(Peers(cluster.tls)) as peers:
        async with asyncio.timeout(60):
            while await peers.state(*cluster.config.etcd_members()["h1"]) is not Peer.BLANK:
                await asyncio.sleep(0.05)
    await recover_etcd(cluster.config, "h0", accept_loss=True)


async def test_a_learners_disk_is_refused_as_the_survivor_and_left_as_it_was(cluster):
    await put(cluster, "a")
    cluster.kill("h0")
    cluster.start("h0", crash_after="catching up")
    cluster.wait_for_crash("h0")
    home = cluster.config.host_dir("h0")

    def files():
        return {path: path.read_bytes() for path in home.glob("etcd*/**/*") if path.is_file()}

    before = files()
    with pytest.raises(ConfigError, match="had no vote"):
        await lose_two_disks_and_recover(cluster)
    assert before and files() == before


async def in_the_database(cluster, key):
    """etcd writes its database in batches, some time after its log."""
    file = cluster.config.host_dir("h0") / "etcd/member/snap/db"
    await eventually(lambda: f"/{key}".encode() in file.read_bytes())


async def test_members_that_join_a_survivor_have_what_it_has(cluster):
    cluster.leave_etcd_alone()
    async with open_control(cluster.config) as store:
        await put_when_up(store, "first", b"x")
        assert await store.swap({}, {"last": b"x"})
    await in_the_database(cluster, "last")  # Only another write would sync the log's word on it.
    await lose_two_disks_and_recover(cluster)
    cluster.start("h0", "h2")
    await eventually(lambda: all(control_copy_ready(cluster.config, host) for host in HOSTS))
    found = [await keys_at(cluster, host) for host in HOSTS]
    assert "first" in found[0] and found == [found[0]] * 3


async def test_a_survivor_keeps_the_last_write_that_it_confirmed(cluster):
    cluster.leave_etcd_alone()
    cluster.kill("h2")
    async with open_control(cluster.config) as store:
        await put_when_up(store, "first", b"x")
        await in_the_database(cluster, "first")  # It gets the next only 0.1 s later.
        while True:
            with suppress(ControlUnavailable):
                assert await store.swap({}, {"last": b"x"})
                break
        cluster.signal("h0", signal.SIGKILL)
    await lose_two_disks_and_recover(cluster)
    cluster.start("h0", "h2")
    await eventually(lambda: all(control_copy_ready(cluster.config, host) for host in HOSTS))
    assert await keys_at(cluster, "h2") == {"first", "last"}


def test_a_node_whose_workers_would_move_its_members_ports_says_so(cluster, tmp_path):
    cluster.kill(*HOSTS)
    file = tmp_path / "changed.toml"
    file.write_bytes(msgspec.toml.encode(replace(cluster.config, workers=cluster.config.workers + 1)))
    file.chmod(0o600)
    command = [ROLLBOOK, "node", "--config", file, "--host", "h0"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and f"Set it back to {cluster.config.workers}" in done.stderr


@pytest.mark.parametrize("file", ["etcd/workers", "etcd-seats.json"])
async def test_a_damaged_note_stops_no_node_whose_peers_are_there(cluster, file):
    cluster.kill("h0")
    await put(cluster, "after an election")
    (note := cluster.config.host_dir("h0") / file).unlink(missing_ok=True)
    if file == "etcd/workers":
        note.write_bytes(b"%d" % (cluster.config.workers ^ 1))
    else:
        note.symlink_to("/proc/self/mem")  # A read fails with EIO.
    await asyncio.to_thread(etcd_member.require_same_ports, cluster.config, "h0")
    cluster.start("h0")
    cluster.wait_for_votes()
    assert await keys_at(cluster, "h0") == {"after an election"}


async def test_a_flipped_bit_in_what_a_host_has_seen_keeps_no_member_out(tmp_path):
    config, run = make_config(tmp_path, 20_000, 3), Run("cluster", HOSTS, 1, serial=4)
    (wal := config.host_dir("h0") / "etcd/member/wal").mkdir(parents=True)
    (wal / "0.wal").touch()
    (view := View(Mock(), Random())).run = run
    with beside(Note(config, "h0", view).keep()):
        await eventually(lambda: last_seen(config, "h0"))
    note = wal.with_name("seen.json")
    whole = note.read_bytes()
    for bit in range(8 * len(whole)):
        note.write_bytes((int.from_bytes(whole) ^ 1 << bit).to_bytes(len(whole)))
        Member(config, "h0", "etcd", -1)._require_no_loss(run)


async def test_an_earlier_releases_note_still_shows_lost_writes_and_gets_a_checksum(tmp_path):
    config, run = make_config(tmp_path, 20_000, 3), Run("cluster", HOSTS, 1, serial=4)
    (wal := config.host_dir("h0") / "etcd/member/wal").mkdir(parents=True)
    (wal / "0.wal").touch()
    wal.with_name("seen.json").write_bytes(b'{"cluster":"cluster","serial":4,"stamp":0}')
    with pytest.raises(ControlUnavailable, match="lack version 4"):
        Member(config, "h0", "etcd", -1)._require_no_loss(Run("cluster", HOSTS, 1, serial=3))
    (view := View(Mock(), Random())).run = run
    with beside(Note(config, "h0", view).keep()):
        await eventually(lambda: last_seen(config, "h0").crc)


@pytest.mark.parametrize(("moved", "stopped"), [(3, 3), (3, 1), (2, 3)])
async def test_a_node_refuses_new_ports_only_if_no_quorum_could_take_it_in(cluster, moved, stopped):
    config = cluster.config
    async with open_control(config) as store:
        await View(store, Random(0)).found(Run("cluster", HOSTS, 1, seats=HOSTS, sites=config.sites()))
    await eventually(lambda: (config.host_dir("h0") / "etcd-seats.json").exists())
    cluster.kill(*HOSTS[:stopped])
    if stopped == 1:
        await put(cluster, "after an election")
    hosts = [replace(each, port=each.port + 10 * (at < moved)) for at, each in enumerate(config.hosts)]
    refusal = pytest.raises(ConfigError, match=f"h0 at port {config.site('h0')[1]} of")
    with refusal if moved == stopped else nullcontext():
        await asyncio.to_thread(etcd_member.require_same_sites, replace(config, hosts=hosts), "h0")


RESPELLED = pytest.mark.xfail(
    strict=True, raises=ConfigError, reason="Another name passes for another place."
)


@pytest.mark.parametrize(
    ("was", "refused"), [pytest.param("localhost", False, marks=RESPELLED), ("127.0.0.2", True)]
)
async def test_new_addresses_are_refused_only_if_the_old_ones_lead_nowhere(cluster, was, refused):
    cluster.kill(*HOSTS)
    config = cluster.config
    known = {"seats": HOSTS, "sites": {host: (was, port) for host, (_, port) in config.sites().items()}}
    (config.host_dir("h0") / "etcd-seats.json").write_bytes(msgspec.json.encode(known))
    with pytest.raises(ConfigError, match="moves all the hosts") if refused else nullcontext():
        await asyncio.to_thread(etcd_member.require_same_sites, config, "h0")


async def test_a_copy_of_a_host_that_is_down_does_not_take_its_place(cluster, tmp_path):
    """Its node sees the same as when the first of all hosts is moved, so only the operator can say."""
    config = cluster.config
    async with open_control(config) as store:
        await View(store, Random(0)).found(Run("cluster", HOSTS, 1, seats=HOSTS, sites=config.sites()))
    await eventually(lambda: (config.host_dir("h0") / "etcd-seats.json").exists())
    cluster.kill("h0")
    await put(cluster, "after an election")
    with port_block() as port:
        copy = make_config(tmp_path / "copy", port, 3, certificates=config.certificates)
        shutil.copytree(config.host_dir("h0"), copy.host_dir("h0"))
        (file := tmp_path / "copy.toml").write_bytes(msgspec.toml.encode(copy))
        file.chmod(0o600)
        command = [ROLLBOOK, "node", "--config", file, "--host", "h0"]
        with socket.create_server(copy.site("h0")):  # Which stops a node that gets past the refusal.
            for more, refused in ([], True), (["--moved"], False):
                done = await asyncio.to_thread(
                    subprocess.run, command + more, capture_output=True, timeout=60
                )
                assert (done.returncode, b"would take its place" in done.stderr) == (1, refused)


async def test_the_old_machine_of_a_host_that_has_moved_is_refused(cluster, monkeypatch):
    monkeypatch.setattr(moves.timing, "PEER", 30)  # For a loaded machine.
    cluster.kill("h0")
    await put(cluster, "after an election")
    config, sites = cluster.config, cluster.config.sites() | {"h0": ("127.0.0.2", 9000)}
    async with open_control(config) as store:
        await View(store, Random(0)).found(Run("cluster", HOSTS, 1, seats=HOSTS, sites=sites))
    (config.host_dir("h0") / "ledger").mkdir()
    with pytest.raises(ConfigError, match="would take its place"):
        await asyncio.to_thread(moves.require_unmoved, config, "h0")


async def test_an_old_machine_that_starts_in_an_outage_stops_once_that_is_over(cluster, tmp_path):
    cluster.kill("h0")
    await put(cluster, "after an election")
    config, sites = cluster.config, cluster.config.sites() | {"h0": ("127.0.0.2", 9000)}
    async with open_control(config) as store:
        await View(store, Random(0)).found(Run("cluster", HOSTS, 1, seats=HOSTS, sites=sites))
    (config.host_dir("h0") / "ledger").mkdir()
    (file := tmp_path / "old.toml").write_bytes(msgspec.toml.encode(config))
    file.chmod(0o600)
    cluster.kill("h1", "h2")
    with closing(Groups()) as groups, (log := tmp_path / "old.log").open("w") as output:
        node = groups.start(ROLLBOOK, "node", "--config", file, "--host", "h0", stderr=output)
        await eventually(lambda: "keeper 0 has pid" in log.read_text())
        cluster.start("h1", "h2")
        await eventually(node.poll)
    assert "would take its place" in log.read_text()
    await put(cluster, "after another")
    async with open_control(config) as store:
        assert (await View(store, Random(0)).read()).run.sites == sites


async def test_a_node_stops_once_its_host_has_started_elsewhere(cluster, tmp_path):
    with port_block() as port, closing(Groups()) as groups, (log := tmp_path / "old.log").open("w") as output:
        theirs = {"etcd": list(cluster.urls.values()), "etcd_certificates": cluster.config.certificates}
        config = make_config(tmp_path / "old", port, 1, **theirs)
        (file := tmp_path / "old.toml").write_bytes(msgspec.toml.encode(config))
        file.chmod(0o600)
        node = groups.start(ROLLBOOK, "node", "--config", file, "--host", "h0", stderr=output)
        async with open_control(config) as store, asyncio.timeout(120):
            view = View(store, Random(0))
            while node.poll() is None:
                with suppress(ControlUnavailable):
                    await view.refresh()
                    if view.run.sites:
                        await view.update(lambda run, _: register(run, "h0", ("127.0.0.2", port), ()))
                await asyncio.sleep(0.1)
    assert "at another address" in log.read_text()


@pytest.mark.parametrize(
    ("case", "takes"), [("vacant", True), ("moved", True), ("occupied", False), ("restarted", False)]
)
async def test_a_keeper_takes_no_place_from_the_hosts_replacement(tmp_path, monkeypatch, case, takes):
    config, process = make_config(tmp_path, 8400, 1, etcd=["http://127.0.0.1:1"]), Mock(host="h0")
    config.host_dir("h0").mkdir()
    process.view.changed.until = AsyncMock()
    monkeypatch.setattr(keeper, "os", Mock())
    monkeypatch.setattr(keeper, "listens", AsyncMock(return_value=case != "vacant"))
    for node, site in (1, config.site("h0")), (1 if case == "restarted" else 2, ("127.0.0.2", 9000)):
        process.view.run.sites = {"h0": site}
        monkeypatch.setattr(keeper, "register", registering := AsyncMock())
        claim = keeper.Claim(node, settled=True, insists=case in ("moved", "restarted"))
        await keeper._register(process, Mock(), config, claim)
    assert registering.called == takes


def test_a_node_starts_though_the_host_that_it_swapped_places_with_is_running(tmp_path):
    with port_block() as port:
        config = make_config(tmp_path, port, 4)
        config.host_dir("h3").mkdir()
        known = {"seats": HOSTS, "sites": config.sites() | {"h2": config.site("h3"), "h3": config.site("h2")}}
        (config.host_dir("h3") / "etcd-seats.json").write_bytes(msgspec.json.encode(known))
        with socket.create_server(config.peer_endpoint("h2/k")):
            etcd_member.require_same_sites(config, "h3")
            with pytest.raises(ConfigError, match="still runs"):
                etcd_member.require_same_sites(replace(config, hosts=config.hosts[::3]), "h3")


@pytest.mark.parametrize("said", ["etcd forgets the other members", "etcd has pid"])
async def test_a_survivor_that_is_killed_as_it_starts_still_recovers(cluster, said):
    await put(cluster, "first")
    await put(cluster, "last")
    await lose_two_disks_and_recover(cluster)
    cluster.start("h0")
    await eventually(lambda: said in cluster.log("h0"))
    cluster.kill("h0")
    cluster.start("h0", "h2")
    await eventually(lambda: all(control_copy_ready(cluster.config, host) for host in HOSTS))
    found = [await keys_at(cluster, host) for host in HOSTS]
    assert "first" in found[0] and found == [found[0]] * 3
    cluster.kill(*HOSTS)
    cluster.start("h0")
    await eventually(lambda: "etcd has pid" in cluster.log("h0"))
    assert "forgets" not in cluster.log("h0")


async def test_a_member_that_answers_keeps_its_vote_though_it_cannot_reach_the_leader(cluster, monkeypatch):
    monkeypatch.setattr(etcd_member, "LOOK_S", 0)
    monkeypatch.setattr(etcd_member, "send", lambda *_: killed.append(True))
    member, killed, looks = Member(cluster.config, "h0", "etcd", -1), [], []

    class OthersInQuorum(Peers):
        async def those_in_quorum(self, urls):
            return urls

        async def answers(self, url):
            looks.append(url)
            return await super().answers(url)

    cluster.kill("h1", "h2")
    async with aclosing(OthersInQuorum(cluster.tls)) as peers, asyncio.timeout(60):
        with pytest.raises(ControlUnavailable, match="no leader"):
            while True:
                await cluster.ask("h0", "maintenance/status")
        with beside(member._kill_if_hung(peers, None)):
            await eventually(lambda: killed or len(looks) > 2 * etcd_member.MOST_MISSES)
    assert not killed


async def test_a_member_that_gets_sigterm_is_not_left_to_stop_by_itself(cluster):
    """etcd's own way closes its client port at once, and then waits for open watches and silent members."""
    async with aclosing(
        EtcdStore([cluster.urls["h0"]], "rollbook/", initialize=False, tls=cluster.tls)
    ) as store:
        await put(cluster, "before")
        identities = await cluster.identities("h1")
        await anext(watch := store.changes(0))
        os.kill(int(re.findall(r"etcd has pid (\d+)", cluster.log("h0"))[-1]), signal.SIGTERM)
        await eventually(lambda: "starting it again" in cluster.log("h0"))
        await watch.aclose()
    assert "etcd was killed by signal 9" in cluster.log("h0")
    await eventually(lambda: cluster.log("h0").count("etcd is a voting member") == 2)
    assert await cluster.identities("h1") == identities, "It gave up its vote."
