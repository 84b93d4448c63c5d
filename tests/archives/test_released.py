"""A released rollout leaves the ledger, and can be read until its time is up or a disk needs the room."""

import json
import os
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from rollbook import RequestRejected
from rollbook.archive import releasing, transcripts
from rollbook.archive.transcripts import Transcripts
from rollbook.client.errors import IncompleteListing
from rollbook.client.export import sample_rows
from rollbook.core.cluster.run import Run
from rollbook.core.cluster.space import Room, Thresholds
from tests.archives.support import checkpoint, client, rollbook, rot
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
