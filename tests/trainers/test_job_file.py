"""A job's file keeps whatever a snapshot can hold, and only the folder that is restored is read whole."""

import asyncio
import dataclasses
import datetime
import decimal
import enum
import json
import math
import struct
import tracemalloc
import uuid
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from rollbook import RollbookError
from rollbook.trainers import Outcome, exact_json, lined_json, saved
from rollbook.trainers.folders import Directory
from rollbook.trainers.saved import Names, Origin, Progress, Saved
from rollbook.trainers.snapshot import Snapshot
from tests.trainers.agents import Chatter, get_stuck, run, start, until


class Colour(enum.Enum):
    RED = "red"


@dataclasses.dataclass
class Score:
    best: float


TEXT = st.text(st.characters() | st.sampled_from('\ud800\udfff\n\r"\\\u2028\u02cb')) | st.just("null")
KEYS = TEXT | st.integers() | st.floats()
ANY_FLOAT = st.floats() | st.binary(min_size=8, max_size=8).map(lambda bits: struct.unpack("d", bits)[0])
VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.integers(-(10**40), 10**40) | ANY_FLOAT | TEXT,
    lambda inner: st.lists(inner) | st.tuples(inner, inner) | st.dictionaries(KEYS, inner),
    max_leaves=8,
)


def through_the_standard_library(value):
    """What an agent got back from every release so far."""
    return json.loads(json.dumps(msgspec.to_builtins(value, str_keys=True, enc_hook=lambda a: a.tolist())))


def file_of(*snapshots, **more):
    tasks = {str(n): Progress("d", f"r{n}", snapshot=Snapshot.of(each)) for n, each in enumerate(snapshots)}
    return Saved(saved.FORMAT, "c", tasks, **more)


def plain(file):
    """`repr` tells 1 from 1.0 and 0.0 from -0.0, and takes NaN for itself."""
    return repr(msgspec.to_builtins(file, enc_hook=Snapshot.value) | {"format": None})


EITHER_FORM = pytest.mark.parametrize("text", ["", "x" * 20_000], ids=["encoded at once", "copied"])


@EITHER_FORM
@given(value=VALUES)
@example(value=[math.nan, math.inf, -math.inf, -0.0, 1e16, 1e22, 5e-324, 2**64, -(2**63) - 1, 10**400, None])
@example(value={"scores": np.array([1.5, np.nan], np.float32), "n": np.int64(3), "x": np.float64("-inf")})
@example(value=[b"\n", {1}, Colour.RED, Score(math.nan), decimal.Decimal("NaN"), uuid.UUID(int=1)])
@example(value={datetime.date(2020, 1, 2): datetime.timedelta(1), "\ud83d": "\ud83d\ude00"})
def test_a_snapshot_comes_back_as_it_always_has(tmp_path_factory, text, value):
    expected, folder = repr(through_the_standard_library([value, text])), tmp_path_factory.mktemp("step")
    saved.write(folder, file := file_of([value, text]))
    assert repr(file.tasks["0"].snapshot.value()) == expected
    assert repr(saved.read(folder).tasks["0"].snapshot.value()) == expected
    assert repr(json.loads((folder / saved.FILE).read_bytes())["tasks"]["0"]["snapshot"]) == expected


@EITHER_FORM
@pytest.mark.parametrize("value", [object(), {(1, 2): 3}, msgspec.Raw(b"\n"), 10**5000], ids=type)
def test_what_is_not_json_is_refused_as_it_is_taken(text, value):
    with pytest.raises((TypeError, ValueError)):
        Snapshot.of([value, text])


def test_only_null_is_no_snapshot():
    assert Snapshot.of(None) is None
    assert all(Snapshot.of(each) for each in (0, False, "", [], {}, "null", math.nan))


@EITHER_FORM
def test_nothing_that_an_agent_does_later_changes_its_snapshot(text):
    taken = Snapshot.of(state := [[], ({},), bytearray(), np.zeros(1), Score(1), text])
    state[0].append("later")
    state[1][0]["later"], state[2][:], state[3][0], state[4].best = 2, b"later", 2, 2
    taken.encode_ahead()
    taken.value()[0].append("a fork's")
    assert taken.value() == [[], [{}], "", [0.0], {"best": 1}, text]


@pytest.mark.parametrize(
    "content, at_once",
    [("x" * 1000, False), ("x", True), ([*range(1000)], True)],
    ids=["text", "words", "ids"],
)
def test_only_a_snapshot_whose_copy_would_be_large_is_encoded_as_it_is_taken(monkeypatch, content, at_once):
    monkeypatch.setattr(exact_json, "encode", encode := Mock(wraps=exact_json.encode))
    Snapshot.of([{"role": "user", "content": content} for _ in range(100)])
    assert encode.called == at_once


def test_a_job_keeps_no_second_copy_of_its_agents_text(launch, tmp_path):
    began = []

    async def agent(episode):
        history = [f"{episode.rollout} {turn}".ljust(100_000) for turn in range(50)]
        episode.snapshot = lambda _: history
        began.append(episode)
        await asyncio.Event().wait()

    runner = launch(agent)
    for key in "abcd":
        start(runner, key)
    until(lambda: len(began) == 4, "the agents")
    tracemalloc.start()
    try:
        for step in 1, 2, 3:
            runner.save(tmp_path / str(step), step)
        kept, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert kept < 5e6 and (tmp_path / "3" / saved.FILE).stat().st_size > 20e6


EVERYTHING = Saved(
    5,
    "job-1.c",
    {
        "a\n\ud800": Progress("d", "r1", snapshot=Snapshot.of({"x": [math.nan, "é\udc00", 2**70]}), step=2),
        "done": Progress("d", "r2", Outcome(-math.inf, "call", ["used"]), released=True),
        "fork": Progress("d", "r3", origin=Origin("r1", ["call"], Snapshot.of(0), "job-1.f")),
        "box": Progress("d", "r4", snapshot=Snapshot.of("job-1.b--1"), taken_in="job-1.b"),
    },
    step=3,
    archived=Saved(5, "job-1.a", {"a": Progress("d", "r1", snapshot=Snapshot.of("a long history"))}, 2),
    earlier=Saved(5, "job-1.e", {"box": Progress("d", "r4", snapshot=Snapshot.of("job-1.e--1"))}, 2),
)
NAMES = Names(
    {f"job-1.{each}" for each in "abcef"},
    {"job-1.b--1", "job-1.e--1"},
    {f"job-1.{each}" for each in "abcef"},
    {("job-1.c", 3), ("job-1.e", 2)},
)
AS_FORMAT_5_HAD_IT = (
    r'{"format": 5, "checkpoint": "job-1.c", "tasks": {"a\n\ud800": {"digest": "d", "rollout": "r1", '
    r'"snapshot": {"x": [NaN, "\u00e9\udc00", 1180591620717411303424]}, "step": 2}, "done": {"digest": "d", '
    r'"rollout": "r2", "outcome": {"reward": -Infinity, "last_call": "call", "used": ["used"]}, "released": '
    r'true}, "fork": {"digest": "d", "rollout": "r3", "origin": {"rollout": "r1", "calls": ["call"], '
    r'"snapshot": 0, "taken_in": "job-1.f"}}, "box": {"digest": "d", "rollout": "r4", "snapshot": '
    r'"job-1.b--1", "taken_in": "job-1.b"}}, "step": 3, "archived": {"format": 5, "checkpoint": "job-1.a", '
    r'"tasks": {"a": {"digest": "d", "rollout": "r1", "snapshot": "a long history"}}, "step": 2, "archived": '
    r'null, "behind": false, "earlier": null, "saved_to": null}, "behind": false, "earlier": {"format": 5, '
    r'"checkpoint": "job-1.e", "tasks": {"box": {"digest": "d", "rollout": "r4", "snapshot": "job-1.e--1"}}, '
    r'"step": 2, "archived": null, "behind": false, "earlier": null, "saved_to": null}, "saved_to": null}'
)


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "3").mkdir()
    saved.write(folder, EVERYTHING)
    return folder


def assert_has_everything(folder):
    assert plain(saved.read(folder)) == plain(EVERYTHING)
    assert Directory(folder.parent).readable() == {folder: NAMES}


def test_a_file_comes_back_whole(folder):
    assert_has_everything(folder)
    assert saved.read_names(folder) == NAMES


@pytest.mark.parametrize("format", range(1, 6))
def test_each_earlier_format_opens_and_is_written_in_the_present_one(folder, format):
    """Each only added fields to the one before."""
    (folder / saved.FILE).write_text(AS_FORMAT_5_HAD_IT.replace("5", str(format), 1))
    assert_has_everything(folder)
    assert saved.read(folder).format == format
    saved.write(folder, saved.read(folder))
    assert_has_everything(folder)
    assert saved.read(folder).format == saved.FORMAT


@pytest.mark.parametrize("options", [{}, {"indent": 0}, {"indent": 2}, {"separators": (",", ":")}], ids=str)
def test_a_file_that_a_json_tool_has_rewritten_opens_and_its_summary_is_not_trusted(folder, options):
    file = json.loads((folder / saved.FILE).read_bytes())
    file["names"]["checkpoints"] = []
    (folder / saved.FILE).write_text(json.dumps(file, **options) + "\n")
    assert_has_everything(folder)


def test_a_file_whose_line_ends_a_copy_has_changed_opens(folder):
    (folder / saved.FILE).write_bytes((folder / saved.FILE).read_bytes().replace(b"\n", b"\r\n"))
    assert_has_everything(folder)


@pytest.mark.parametrize("damage", ["cut short", b"\0", b"\0" * 64, b"\xff"], ids=repr)
def test_a_damaged_file_is_refused_and_no_agent_gets_part_of_it(folder, damage):
    saved.write(folder, file_of({"a": "text"}, [1, 2], "more"))
    whole = (folder / saved.FILE).read_bytes()
    for at in range(whole.index(b"\n"), len(whole)):
        rest = b"" if damage == "cut short" else damage + whole[at + len(damage) :]
        (folder / saved.FILE).write_bytes(whole[:at] + rest)
        with pytest.raises(RollbookError, match="Cannot read"):
            saved.read(folder)


def test_a_write_that_fails_part_way_leaves_the_file_as_it_was(folder):
    (file := file_of(1, 2)).tasks["1"].snapshot = Snapshot(object())
    with pytest.raises(TypeError):
        saved.write(folder, file)
    assert_has_everything(folder)


def test_only_the_restored_folders_snapshots_are_read_and_each_is_decoded_as_its_agent_starts(
    launch, tmp_path, monkeypatch
):
    runner = launch(agent := Chatter(stuck="ab"))
    for key in "ab":
        start(runner, key)
    until(lambda: len(agent.calls) == 2 and all(agent.calls.values()), "a reply for each")
    for step in 1, 2, 3:
        runner.save(tmp_path / str(step), step)
    runner.close()

    decoded = []
    monkeypatch.setattr(lined_json, "check", read := Mock(wraps=lined_json.check))
    monkeypatch.setattr(
        Snapshot, "value", lambda self, real=Snapshot.value: decoded.append(self) or real(self)
    )
    runner = launch(Chatter())
    assert runner.restore(tmp_path / "3", 3) == {"a", "b"}
    runner.save(tmp_path / "4", 4)
    assert (read.call_count, len(decoded)) == (2, 0)
    assert start(runner, "a").result().samples and len(decoded) == 1


def test_one_folder_for_all_steps_is_read_again_only_once_someone_else_has_written_it(
    launch, tmp_path, monkeypatch
):
    run(runner := launch(agent := Chatter(stuck="b")), "a")
    get_stuck(runner, agent, "b")
    monkeypatch.setattr(runner._saver, "hurry", lambda: None)
    runner.save(folder := tmp_path / "latest", 1)
    first, read = saved.read(folder), saved.read
    monkeypatch.setattr(saved, "read", counted := Mock(wraps=read))
    runner.release("ab")
    runner.save(folder, 2)
    assert plain(read(folder).earlier) == plain(first) and first.tasks.keys() == {"a", "b"}
    assert not counted.called

    saved.write(folder, first)
    runner.save(folder, 3)
    assert plain(read(folder).earlier) == plain(first)
