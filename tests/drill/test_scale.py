import asyncio
import contextlib
import dataclasses
import json
import subprocess
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from rollbook.drill import record
from rollbook.drill.checks import History, check, continuous
from rollbook.drill.cluster import free_ports
from rollbook.drill.record import Fault, Link, Listing, Row, Start, Writer
from rollbook.drill.scale import clock, followed
from rollbook.drill.scale.readings import _Parsed, as_changes
from rollbook.drill.scale.session import judge, refusals_with_no_fault
from rollbook.drill.traffic import lookout
from tests.drill.story import Story
from tests.support.cluster import ROLLBOOK

SMALL = "--rollouts 60 --first-kb 1 --last-kb 4 --latency 0.2 --think 0.2 --processes 1"
SHORT = "--checkpoints 2 --hold 1 --warm 2 --play 5 --audit 3 --routing base-url --save-to archive"
STEPS = "--rewind 20 --roll 1"
READERS = "--readers 4 --read-on 127.0.0.1,a,host"


@pytest.fixture(scope="module")
def spread_run(tmp_path_factory):
    """A trainer, two machines of agents and one that only reports usage, each from its own command line."""
    folder, port = tmp_path_factory.mktemp("scale"), free_ports(20)
    with contextlib.ExitStack() as stack:

        def start(arguments):
            process = stack.enter_context(subprocess.Popen([ROLLBOOK, *arguments.split()], cwd=folder))
            stack.callback(process.terminate)
            return process

        up = start(f"up --dir cluster --tls --workers 1 --port {port}")
        while not (folder / "cluster/cluster.json").exists():
            assert up.poll() is None
            time.sleep(0.1)
        shared = f"--dir cluster --machines 127.0.0.1,a,b --port {free_ports(1)} --start {time.time() + 15}"
        parts = [
            start(f"drill scale {SMALL} {SHORT} {STEPS} {READERS} {shared} --me {me} --out on-{me}")
            for me in ("127.0.0.1", "a", "b", "host")
        ]
        assert [part.wait() for part in parts] == [0, 0, 0, 0]
    return folder / "on-127.0.0.1"


def test_the_merged_record_is_checked_and_its_checks_bite(spread_run):
    result, merged = json.loads((spread_run / "result.json").read_text()), record.load(spread_run)
    assert result["passed"] and result["figures"]["checkpoints"] == 2
    assert result["figures"]["restore_until_admitted_ms"] > 0
    assert {int(attempt.rollout.split("-")[1]) for attempt in merged.attempts} == set(range(60))
    assert {each.machine for each in merged.clocks} == {"a", "b", "host"} and merged.lags
    assert {each.checkpoint for each in merged.registers} == {pause.name for pause in merged.pauses}

    for listing in merged.listings:
        if listing.of == "replies":
            listing.rows[0].reply = "another"
    del merged.attempts[len(merged.attempts) // 2 :]
    found = {kind for verdict in check(History(merged)) for kind in verdict.violations}
    assert {"phantom", "altered reply"} <= found


def test_the_trainer_follows_deletes_and_saves_while_each_rollout_keeps_to_one_worker(spread_run):
    figures, merged = json.loads((spread_run / "result.json").read_text())["figures"], record.load(spread_run)
    assert figures["followed_calls"] and figures["saves"] == 4 and figures["ended_to_deleted_p50_ms"] > 0
    assert {each.timeline for each in merged.deletions if each.rollouts} == {1, 2}
    routes = {(attempt.rollout, attempt.worker) for attempt in merged.attempts if not attempt.redirected}
    assert len(routes) == len(dict(routes)) and len(set(dict(routes).values())) == 3


def test_the_ranks_read_each_ending_once_and_that_check_bites(spread_run):
    merged = record.load(spread_run)
    assert {each.rank for each in merged.followed if each.rollouts} == set(range(4))
    assert not [*followed.problems(merged)]
    ended = {word.rollout for word in merged.words if word.verb == "finish" and word.timeline == 1}
    read = next(each for each in merged.followed if each.timeline == 1 and ended & each.rollouts.keys())
    for changed, problem in (
        ([*merged.followed, read], "was read 2 times"),
        ([each for each in merged.followed if each is not read], "No rank was given"),
        ([each for each in merged.followed if each.rank != 2], "never caught up"),
    ):
        assert problem in next(followed.problems(dataclasses.replace(merged, followed=changed)))


def test_a_rewind_and_a_roll_share_the_run_and_the_rewinds_check_bites(spread_run):
    figures, merged = json.loads((spread_run / "result.json").read_text())["figures"], record.load(spread_run)
    assert figures["rolls_committed"] == 1 and figures["rewind_rollouts"] == 20
    assert (spread_run / "chronicle.txt").read_text().count("committed at try 1") == 4

    history, (rewind,) = History(merged), merged.rewinds
    assert history.listed(history.origins[2])
    saved = history.checkpoints[rewind.checkpoint]
    gone = next(a for a in merged.attempts if a.taken and history.was_undone(a) and a.call not in saved)
    next(history.listings("audit")).rows.append(Row(gone.call, gone.rollout, "delivered", Link("root")))
    next(each for each in history.of_rollout[gone.rollout] if each.sent > rewind.ended).parent = gone.call
    assert {"reappeared", "did not go back"} <= continuous.check(History(merged)).violations.keys()


async def test_agents_leave_a_silent_worker_until_it_is_ready_again(monkeypatch):
    for name in ("PROBE_EVERY_S", "PROBE_S", "LEAST_GAP_S"):
        monkeypatch.setattr(lookout, name, getattr(lookout, name) / 5)
    awake, silent, answers = asyncio.Event(), asyncio.Queue(), asyncio.Queue()

    async def ready(request):
        if request.url.port == lost.port:
            await awake.wait()
        return web.Response()

    async with RawTestServer(ready) as lost, RawTestServer(ready) as sound, asyncio.TaskGroup() as tasks:
        urls = [f"http://127.0.0.1:{each.port}" for each in (lost, sound)]
        watcher = lookout.Lookout(urls, None, lambda worker, _: silent.put_nowait(worker), answers.put_nowait)
        watching = tasks.create_task(watcher.watch())
        assert await silent.get() == urls[0] and watcher.usable == urls[1:]
        awake.set()
        while await answers.get() != urls[0]:
            pass
        assert watcher.usable == urls
        watching.cancel()


@pytest.mark.parametrize(("candidates", "only"), [(["a"], "a"), (["a", "b"], None)])
def test_a_row_that_is_read_in_bulk_keeps_its_only_candidate(candidates, only):
    parent = {"link": "unresolved", "reason": "ambiguous", "candidates": candidates}
    line = json.dumps({"id": "c", "rollout": "r", "fate": "delivered", "parent": parent}).encode()
    assert _Parsed()[line].parent == Link("unresolved", None, "ambiguous", only)


def test_a_violation_found_in_a_fork_fails_the_run(spread_run, tmp_path):
    for path in spread_run.glob("*.jsonl"):
        lines = path.read_bytes().splitlines(keepends=True)
        (tmp_path / path.name).write_bytes(
            b"".join(lines if path.name == record.TRAINER_FILE else lines[::2])
        )
    result = judge(tmp_path)
    assert not result["passed"] and len(result["verdicts"]) == 6
    assert result["verdicts"][0].violations["phantom"]


@pytest.mark.parametrize(("lost_s", "excused"), [(20, True), (40, False)])
def test_a_host_that_stays_lost_excuses_refusals_only_at_first(lost_s, excused):
    refused = (story := Story()).checkpoint(state="refused", reason="pause_limit")
    story.record.faults.append(Fault("did not answer", refused.began - lost_s, 1000, frozen=["another"]))
    assert (not [*refusals_with_no_fault(History(story.record))]) == excused


@pytest.mark.parametrize("later", ["abcd", "bX", "", "abb"])
def test_a_listing_stored_as_changes_is_loaded_whole(later, tmp_path):
    rows = {name: Row(name, "r", "delivered", Link("root"), "held") for name in "abcd"}
    rows["X"] = Row("a", "r", "delivered", Link("root"), "delivered")
    listed = [[rows[name] for name in names] for names in ("abc", later, "abc")]
    with contextlib.closing(Writer(tmp_path / record.TRAINER_FILE)) as writer:
        writer.write(Start(record.FORMAT, "test", 0, 1, {}, False))
        for before, now in zip([[], *listed], listed, strict=False):
            writer.write(as_changes(Listing("checkpoint", 1, 0, now), before))
            writer.write(Listing("audit", 1, 0, [rows["d"]]))  # It is read beside them.
    loaded = [listing.rows for listing in record.load(tmp_path).listings[::2]]
    assert [sorted(map(repr, each)) for each in loaded] == [sorted(map(repr, each)) for each in listed]


async def test_a_machine_learns_the_trainers_clock():
    class Ahead(clock.Teller):
        def _heard(self, datagram, now, sender):
            super()._heard(datagram, now + 7, sender)

    transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: Ahead("run"), ("127.0.0.1", 0)
    )
    with contextlib.closing(transport):
        ours, stranger = clock.Asker("run", "a"), clock.Asker("another run", "b")
        address = transport.get_extra_info("sockname")
        asking = [asyncio.create_task(each.keep_asking(*address)) for each in (stranger, ours)]
        while ours.offset_s is None:
            await asyncio.sleep(0.01)
        for task in asking:
            task.cancel()
    convert, error_s = ours.converter()
    now = time.time()
    assert abs(convert(now) - now - 7) <= error_s + 1e-6 and convert(0) == 0
    assert stranger.offset_s is None


def test_pauses_that_end_for_each_rollout_are_timed_and_checked(tmp_path):
    steps = "--hosts 1 --workers 2 --checkpoints 1 --restores 0 --hold 2 --warm 2 --play 2 --no-follow --each"
    subprocess.run([ROLLBOOK, "drill", "scale", *f"{SMALL} {steps} --out {tmp_path}".split()], check=True)
    [pause] = record.load(tmp_path).pauses
    assert len(pause.reopened) > 50 and len(set(pause.reopened.values())) > 30
