"""A released rollout leaves the ledger, and can be read until its time is up or a disk needs the room."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from rollbook import RequestRejected, Rollbook
from rollbook.archive import releasing, transcripts
from rollbook.archive.transcripts import Transcripts
from rollbook.client.errors import IncompleteListing
from rollbook.client.export import sample_rows
from rollbook.client.hosts import Hosts
from rollbook.client.records import Status
from rollbook.client.transport import parse
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.answers import Answers
from rollbook.core.cluster.hosts import holds
from rollbook.core.cluster.obstacles import drain_obstacle
from rollbook.core.cluster.run import Checkpoint, Origin, Run
from rollbook.core.cluster.space import Room, Thresholds
from rollbook.core.commands import Refused, Scope
from rollbook.core.errors import ApiError
from rollbook.protocol.control.hosts import describe
from tests.archives.support import checkpoint, client, rollbook, rot
from tests.support.cluster import health
from tests.support.waiting import until

STORED = Path(__file__).with_name("format_10.rollout")


def finished(scene, count, turns=2):
    for agent in (agents := scene.agents(count)):
        agent.tell("finish", last_call=[agent.turn() for _ in range(turns)][-1], metadata={"reward": 1}).ok()
    return [agent.rollout for agent in agents]


def kept(scene):
    return sorted(scene.cluster.dir.glob("*/released/*/*.rollout"))


def read(book, rollouts, **which):
    calls = {row.id: row for row in book.calls(reply=True, tokens=True, **which)}
    samples = {row["rollout"]: repr(row) for row in sample_rows(book.all_samples(**which))}
    return calls, samples, [book.transcript(each) for each in rollouts]


def test_they_read_as_before_though_no_checkpoint_or_listing_has_them(new_scene, tmp_path):
    book = client(scene := new_scene(hosts=3, workers=2))
    rollouts = finished(scene, 24)
    book.fork((source := scene.agent()).rollout, at=source.turn(), into=["fork"])
    book.delete_rollout(book.cancel(source.rollout).rollout)
    source.rollout = "fork"
    book.finish("fork", last_call=source.turn())
    before = read(book, rollouts := [*rollouts, "fork"])
    (live := scene.agent()).turn()
    for _ in range(2):
        outcomes = book.release_rollouts([*rollouts, live.rollout])
        assert [each.state for each in outcomes] == ["deleted"] * 25 + ["kept"]
    assert len(kept(scene)) == 25 and len({file.parts[-4] for file in kept(scene)}) == 3
    assert checkpoint(book, "after").counts.delivered == 1 and not book.endings()
    book.restore("after")
    scene.cluster.stop()
    scene.cluster.start()
    assert read(book, rollouts, released=True) == before
    exported = rollbook("export", tmp_path / "all.jsonl", "--released", "--dir", scene.cluster.dir, "--json")
    assert json.loads(exported.splitlines()[0])["rollouts"] == len(before[1])

    rot(torn := next(file for file in kept(scene) if file.stem != "fork"))
    assert {row.rollout for row in book.calls(released=True)} == set(rollouts) - {torn.stem}
    scene.cluster.hosts[2].kill()
    with pytest.raises(IncompleteListing, match="on h2 cannot be read"):
        list(book.calls(released=True))
    book.cancel(live.rollout)
    book.release_rollouts([live.rollout])
    assert len(book.transcript(live.rollout).turns) == 1


@pytest.mark.parametrize("how", ["listed", "found"])
async def test_a_host_is_asked_though_the_readers_worker_has_yet_to_hear_that_it_joined(monkeypatch, how):
    async def read_afresh():
        view.run = Run("c", ("h0", "h1"), 1, roster={"h0/w0": 1, "h1/w0": 2})
        return view

    view = Mock(run=Run("c", ("h0", "h1"), 1, roster={"h0/w0": 1}), read=read_afresh)
    monkeypatch.setattr(releasing.Dispatcher, "send", send := AsyncMock())
    monkeypatch.setattr(releasing, "result_of", lambda _: Mock(names=[], files={}))
    released = releasing.Released(Mock(process=Mock(view=view)))
    assert not ([each async for each in released.each()] if how == "listed" else await released.find("r"))
    assert [call.args[0] for call in send.call_args_list] == ["h0/w0", "h1/w0"]


def test_one_that_a_restore_brought_back_replaces_its_transcript(new_scene):
    book = client(scene := new_scene())
    (agent := scene.agent()).turn()
    checkpoint(book, "early")
    again = agent.snapshot()
    agent.tell("finish", last_call=agent.turn()).ok()
    book.release_rollouts([agent.rollout])
    book.restore("early")
    book.finish(agent.rollout, last_call=[again.turn(), again.turn()][-1])
    book.release_rollouts([agent.rollout])
    assert len(list(book.calls(released=True))) == 3


@pytest.mark.parametrize("how", ["restored", "loaded and restored", "started afresh"])
def test_none_is_read_whose_ending_a_restore_has_undone(new_scene, tmp_path, how):
    book = client(scene := new_scene())
    [before] = finished(scene, 1)
    book.release_rollouts([before])
    checkpoint(book, "early")
    [undone] = finished(scene, 1)
    book.release_rollouts([undone])
    if how == "loaded and restored":
        book.save("early", to=str(tmp_path / "archive"))
        book.delete_checkpoint("early")
        book.load("early", str(tmp_path / "archive"))
    book.resume(fresh=True) if how == "started afresh" else book.restore("early")
    [after] = finished(scene, 1)
    book.release_rollouts([after])
    book.delete_rollout(book.cancel(undone).rollout)  # Its id is deleted in this timeline too.
    standing = {after} if how == "started afresh" else {before, after}
    assert {row.rollout for row in book.calls(released=True)} == standing
    for rollout in before, undone, after:
        assert scene.cluster.get(f"/v1/rollouts/{rollout}/transcript").status == (
            200 if rollout in standing else 404
        )


def test_a_rollout_that_was_redone_is_read_as_redone_whichever_hosts_have_its_two_files(new_scene):
    book = client(scene := new_scene(hosts=3, workers=1))
    agents = [agent for agent in scene.agents(12) if agent.turn()]
    checkpoint(book, "early")
    again, rollouts = [agent.snapshot() for agent in agents], [agent.rollout for agent in agents]
    for agent in agents:
        book.finish(agent.rollout, last_call=agent.turn(), metadata="undone")
    book.release_rollouts(rollouts)
    old = {file: file.read_bytes() for file in kept(scene)}
    book.restore("early")
    for agent in again:
        book.finish(agent.rollout, last_call=agent.turn(), metadata="redone")
    book.release_rollouts(rollouts)
    for file, data in old.items():  # As if each of the other hosts had been away.
        for host in {"h0", "h1", "h2"} - {file.parts[-4]}:
            (folder := Path(*file.parts[:-4], host, *file.parts[-3:-1])).mkdir(parents=True, exist_ok=True)
            (folder / file.name).write_bytes(data)
    assert [each.metadata for each in book.all_samples(released=True)] == ["redone"] * 12
    assert {book.transcript(each).metadata for each in rollouts} == {"redone"}


@pytest.mark.parametrize(
    ("timeline", "epoch", "verdict"),
    [
        (9, 99, True),
        (8, 1, False),
        (7, 30, True),
        (7, 31, False),
        (6, 1, False),
        (5, 10, True),
        (4, 1, False),
    ],
)
def test_a_moment_has_led_here_if_the_restores_since_have_kept_it(timeline, epoch, verdict):
    bases = {7: Scope(5, 10), 8: Scope(7, 35), 9: Scope(7, 30)}
    origins = tuple(Origin(number, 0, "", base) for number, base in bases.items())
    assert releasing.has_led_here(Run("c", (), 1, timeline=9, origins=origins), timeline, epoch) is verdict


def test_a_moment_still_leads_here_after_a_day_of_restores():
    run = Run("c", ("h0",), 1, with_transcripts=("h0",))
    for number in range(144):
        step = Checkpoint(f"step-{number}", "committed", run.epoch, run.timeline)
        run = barrier.restore(replace(run, epoch=run.epoch + 1), step).run
    assert releasing.has_led_here(run, 1, 1) and not releasing.has_led_here(run, 1, 2)


def test_restores_with_no_commit_between_push_no_moment_out():
    run = Run("c", ("h0",), 1, with_transcripts=("h0",))
    run = barrier.restore(run, Checkpoint("first", "committed", 1, 1)).run
    last, run = Checkpoint("last", "committed", run.epoch, run.timeline), replace(run, epoch=run.epoch + 1)
    for _ in range(2 * barrier.BASES_KEPT):
        run = barrier.restore(run, last).run
    assert releasing.has_led_here(run, 1, 1) and releasing.has_led_here(run, 1, 2) is False
    assert len(run.earlier_bases) == 1


async def test_a_listing_says_so_if_the_run_has_forgotten_whether_an_ending_stands(monkeypatch):
    async def read_afresh():
        return view

    async def files_of(*_):
        yield STORED.name, STORED.read_bytes()

    run = Run("c", ("h0",), 1, timeline=9, with_transcripts=("h0",))
    for _ in range(barrier.BASES_KEPT + 20):
        last = Checkpoint("last", "committed", run.epoch, run.timeline)
        run = barrier.restore(replace(run, epoch=run.epoch + 1), last).run
    view = Mock(run=run, read=read_afresh)
    monkeypatch.setattr(releasing.Released, "_files_of", files_of)
    with pytest.raises(ApiError, match="no longer knows"):
        await anext(releasing.Released(Mock(process=Mock(view=view))).each())


def test_a_second_release_after_a_restore_leaves_the_first_one_s_transcript(new_scene):
    book = client(scene := new_scene())
    rollouts = finished(scene, 2)
    checkpoint(book, "ended")
    book.release_rollouts(rollouts)
    checkpoint(book, "released")
    book.restore("ended")
    book.release_rollouts(rollouts[:1])
    assert len(list(book.all_samples(released=True))) == 2
    book.restore("released")
    assert {row.rollout for row in book.calls(released=True)} == set(rollouts)
    assert len(book.transcript(rollouts[0]).turns) == 2


def test_a_release_outlasts_the_death_of_a_worker_that_was_to_keep_some(new_scene):
    rollouts = finished(scene := new_scene(hosts=1, workers=2), 20, turns=1)
    survivor, victim = scene.cluster.workers
    os.kill(health(victim)["pid"], signal.SIGKILL)
    outcomes = scene.cluster.post("/v1/rollouts/release", at=survivor, rollouts=rollouts).ok()["results"]
    assert [each["state"] for each in outcomes] == ["deleted"] * 20
    assert {file.stem for file in kept(scene)} == set(rollouts)


def test_a_rollout_that_ends_in_the_middle_of_a_release_stays_or_has_its_transcript(new_scene):
    """The release waits for a frozen worker, which is to keep another rollout's."""
    scene = new_scene(hosts=1, workers=2)
    (asked, frozen), book = scene.cluster.workers, client(scene)
    agents = {agent.rollout: agent for agent in scene.agents(40)}
    shares = releasing._shares(agents, {"h0": ["h0/w0", "h0/w1"]})
    live, *ended = chosen = [*shares["h0/w0"][:2], shares["h0/w1"][0]]
    last = {rollout: agents[rollout].turn() for rollout in chosen}
    for rollout in ended:
        book.finish(rollout, last_call=last[rollout])
    os.kill(pid := health(frozen)["pid"], signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        try:
            release = pool.submit(scene.cluster.post, "/v1/rollouts/release", at=asked, rollouts=chosen)
            until(lambda: kept(scene), "the first transcript")
            scene.cluster.post(f"/v1/rollouts/{live}/finish", at=asked, last_call=last[live]).ok()
        finally:
            os.kill(pid, signal.SIGCONT)
    if release.result().ok()["results"][0]["state"] == "kept":
        assert [each.state for each in book.release_rollouts([live])] == ["deleted"]
    assert len(book.transcript(live).turns) == 1


@pytest.mark.parametrize("away", ["quarantined", "dead"])
def test_a_host_that_may_still_run_is_not_drained_while_it_has_transcripts(away):
    run = Run("c", ("h0", "h1"), 1, roster={"h0/w0": 1}, draining=("h1",), with_transcripts=("h1",))
    if away == "quarantined":
        run = replace(run, quarantined={"h1": barrier.Quarantine("operator", "", 0)})
    assert holds(run, [], "h1") == ("released transcripts" if away == "quarantined" else None)


@pytest.mark.parametrize(("reply", "left"), [(None, {"r"}), (Refused(424, "disk_unavailable", ""), set())])
async def test_a_rollout_stays_if_nobody_answers_for_its_transcript_and_not_if_no_disk_takes_it(
    monkeypatch, reply, left
):
    view = Mock(run=Run("c", ("h0", "h1"), 1, roster={"h0/w0": 1, "h1/w0": 2}))
    monkeypatch.setattr(releasing.Dispatcher, "send", AsyncMock(return_value=reply))
    monkeypatch.setattr(releasing, "KEEP_S", 0.1 if left else 60)
    assert await releasing.keep(Mock(process=Mock(view=view)), ["r"], 1) == (left, set())


def test_one_on_a_host_that_is_away_is_not_called_deleted(new_scene):
    book = client(scene := new_scene(hosts=3, workers=1))
    book.release_rollouts(finished(scene, 24, turns=1))
    scene.cluster.hosts[2].kill()
    for file in kept(scene):
        path = f"/v1/rollouts/{file.stem}/transcript"
        answer = until(
            lambda path=path: (
                (got := scene.cluster.get(path, at=scene.cluster.workers[0])).status != 503 and got
            ),
            "an answer",
        )
        assert answer.status == (424 if file.parts[-4] == "h2" else 200)


@pytest.mark.parametrize("since", [{"draining": ("h2", "h1")}, {"answers": {"hosts": Answers(9)}}])
async def test_a_listing_misses_no_file_that_a_drain_moves_and_fails_if_another_drain_begins(since):
    async def read_afresh():
        return view

    view = Mock(
        run=Run("c", ("h0", "h1", "h2"), 1, draining=("h2",), with_transcripts=("h2",)), read=read_afresh
    )
    hosts = releasing.Released(Mock(process=Mock(view=view)))._hosts()
    assert [await anext(hosts), await anext(hosts)] == [["h2"], ["h0", "h1"]]
    view.run = replace(view.run, **since)
    with pytest.raises(ApiError, match="hosts changed"):
        await anext(hosts)


@pytest.mark.parametrize("quarantined", [False, True])
def test_a_drained_host_has_handed_its_transcripts_to_the_others(new_scene, quarantined):
    book = client(scene := new_scene(hosts=4, workers=1))
    book.release_rollouts(before := finished(scene, 24, turns=1))
    written = {file.stem: file.stat().st_mtime for file in kept(scene)}
    leaving = kept(scene)[-1].parts[-4]
    if quarantined:
        scene.cluster.post(f"/v1/hosts/{leaving}/quarantine").ok()
        book = Rollbook(other := scene.cluster.hosts[0].workers[0], scene.cluster.token)
        until(
            lambda: not scene.cluster.get("/v1/hosts", at=other).ok()["hosts"][-1]["running"], "it to leave"
        )
        scene.cluster.post(f"/v1/hosts/{leaving}/drain", at=other).ok()
        until(lambda: book.hosts().find(leaving).state == "drained", "the drain")
        assert leaving not in {file.parts[-4] for file in kept(scene)}
        assert sorted(row.rollout for row in book.calls(released=True)) == sorted(before)
        return
    rollbook("host", "drain", leaving, "--dir", scene.cluster.dir)
    book.release_rollouts(after := finished(scene, 24, turns=1))
    assert leaving not in {file.parts[-4] for file in kept(scene)}
    assert sorted(row.rollout for row in book.calls(released=True)) == sorted(before + after)
    moved = {file.stem: file.stat().st_mtime for file in kept(scene) if file.stem in written}
    assert moved == pytest.approx(written, abs=1)  # Each is kept only for the rest of its time.


def test_a_quarantined_host_s_transcripts_can_be_read(new_scene):
    client(scene := new_scene(hosts=4, workers=1)).release_rollouts(rollouts := finished(scene, 24, turns=1))
    host, rollout = (file := kept(scene)[-1]).parts[-4], file.stem
    scene.cluster.post(f"/v1/hosts/{host}/quarantine").ok()
    book = Rollbook(scene.cluster.hosts[0].workers[0], scene.cluster.token)
    until(lambda: not book.hosts().find(host).running, "it to leave")
    assert len(book.transcript(rollout).turns) == 1
    assert sorted(row.rollout for row in book.calls(released=True)) == sorted(rollouts)


def test_a_drain_that_cannot_hand_its_transcripts_over_says_why():
    run = Run(
        "c", ("h0", "h1"), 1, roster={"h0/w0": 1, "h1/w0": 2}, draining=("h1",), with_transcripts=("h1",)
    )
    assert not drain_obstacle(run, "h1")
    why = drain_obstacle(run := replace(run, crowded={"h0": "low"}), "h1")
    assert "has room" in why
    assert why in parse(Hosts, describe(Mock(run=run, placements=[]))).until_drained("h1")
    assert Status("c", 1, 1, "ok", stalled_drains={"h1": why}).problems() == [
        f"the drain of host h1 waits, as {why}"
    ]


def test_inodes_count_as_space():
    def level(free, inodes=1024):
        return Thresholds().level([Room(900 << 20, 1 << 30, free_inodes=free, inodes=inodes)], None)

    assert [level(free) for free in (900, 200, 0)] == [None, "low", "full"]
    assert level(0, inodes=0) is level(-1) is level(2**64 - 1) is None


def test_they_leave_the_disk_its_inodes(tmp_path):
    (hour := tmp_path / f"released/{int(time.time() // 3600)}.1").mkdir(parents=True)
    for number in range(1000):
        (hour / f"r{number}.rollout").touch()
    (folder := Transcripts(tmp_path, 3600)).size()
    disk = Room(900 << 20, 1 << 30, free_inodes=0, inodes=1024)
    folder.thin(0, folder.count() - Thresholds().files_for_released(disk, folder.count()))
    left = len(list(hour.iterdir()))
    assert left and Thresholds().level([disk._replace(free_inodes=1000 - left)], "full") is None


def test_one_whose_id_has_left_no_tombstone_can_still_be_read(new_scene):
    """So it is with a retired id, once its shard has next been compacted."""
    book = client(scene := new_scene())
    book.release_rollouts(finished(scene, 1))
    [file] = kept(scene)
    found = transcripts.decode(file.name, file.read_bytes())
    found.outline.rollout = "retired"
    Transcripts(file.parents[2], 3600).write(found)
    assert len(book.transcript("retired").turns) == 2


@pytest.mark.parametrize("keep_s", [0, 1])
def test_they_go_when_their_time_is_up_and_nothing_else_does(new_scene, keep_s):
    book = client(scene := new_scene(options=["--keep-released", keep_s]))
    released, deleted, unreleased = finished(scene, 3)
    book.release_rollouts([released])
    book.delete_rollouts([deleted])
    until(lambda: not kept(scene), "the transcript to go")
    with pytest.raises(RequestRejected, match="was deleted"):
        book.transcript(released)
    assert {row.rollout for row in book.calls()} == {unreleased}


def test_the_oldest_go_first_and_only_as_many_as_must(tmp_path):
    folder, now = Transcripts(tmp_path, 4 * 3600), time.time()
    for hours in range(6):
        at = now - hours * 3600 - 60
        (hour := tmp_path / "released" / str(int(at // 3600))).mkdir(parents=True)
        (file := hour / f"r{hours}.rollout").write_bytes(os.urandom(8192))
        os.utime(file, (at, at))

    def left():
        return sorted(file.stem for file in tmp_path.glob("released/*/*"))

    assert (folder.thin(0), left()) == (0, ["r0", "r1", "r2", "r3"])
    assert (folder.thin(folder.size() // 4 + 1), left()) == (2, ["r0", "r1"])
    assert [name.partition("/")[2] for name in folder.names(folder.names("", 9)[-1], 9)] == ["r0.rollout"]


@pytest.mark.parametrize("sharers", [1, 3])
@pytest.mark.parametrize("others", [0, 500, 690, 950])
def test_they_never_make_a_host_low(others, sharers):
    thresholds, size = Thresholds(), 0

    def rooms():
        return [Room(10**6 * (1000 - others) - sharers * size, 10**9, 0, sharers)]

    before = thresholds.level(rooms(), "low")
    size = thresholds.for_released(rooms(), size)
    assert (size, thresholds.level(rooms(), "low")) == (thresholds.for_released(rooms(), size), before)
    assert bool(size) == (others < 600)
    assert thresholds.for_released([Room(10**12, 10**12), Room(10**8, 10**9)], 0) == 0


def test_a_stored_transcript_reads_as_it_did():
    found = transcripts.decode("stored", STORED.read_bytes())
    assert (found.outline.ended.ending, found.outline.ended.metadata) == ("finished", b'{"reward": 1}')
    (first, second), steps = found.rows, found.outline.steps
    assert (first.fate, first.train, first.held, second.parent.id) == ("delivered", True, False, first.id)
    assert [(step.id, step.proof, step.left_out, step.size) for step in steps] == [
        (first.id, "quoted", None, len(first.data)),
        (second.id, "acked", None, len(second.data)),
    ]
