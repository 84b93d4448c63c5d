"""The cycle collector's threshold around pauses and restores."""

import asyncio
import gc
from functools import partial
from itertools import chain, count, repeat
from types import SimpleNamespace

import pytest

from rollbook.server import collector

OWN = (2000, 5, 100)


@pytest.fixture
def show(monkeypatch):
    monkeypatch.setattr(collector, "AFTER_PAUSE_S", 0)
    monkeypatch.setattr(collector, "AFTER_RESTORE_S", 0)
    before, view = gc.get_threshold(), SimpleNamespace()
    gc.set_threshold(*OWN)
    watcher = collector.Collector(view)

    def show(timeline, pause=False):
        view.run = SimpleNamespace(timeline=timeline, pause=pause)
        watcher.observe()
        return gc.get_threshold()[0]

    show.watcher = watcher
    yield show
    gc.set_threshold(*before)
    gc.enable()


async def test_a_process_gets_its_own_threshold_back_after_the_last_of_several_pauses(show):
    assert show(1, pause=True) == show(1) == show(1, pause=True) == collector.IN_A_CROWD
    await asyncio.sleep(0.01)
    assert gc.get_threshold()[0] == show(1) == collector.IN_A_CROWD
    await asyncio.sleep(0.01)
    assert gc.get_threshold() == OWN


async def test_pauses_with_no_calm_between_them_put_off_no_collection_for_good(show, monkeypatch):
    monkeypatch.setattr(collector, "LONGEST_CROWD_S", 0)
    assert show(1, pause=True) == show(1) == show(1, pause=True) == collector.IN_A_CROWD
    await asyncio.sleep(0.01)
    assert gc.get_threshold() == OWN


async def test_a_restore_raises_the_threshold_for_a_while_and_starting_in_a_later_timeline_does_not(show):
    assert (show(5), show(6)) == (OWN[0], collector.IN_A_CROWD)
    await asyncio.sleep(0.01)
    assert gc.get_threshold() == OWN


@pytest.mark.parametrize(
    ("pause", "calls_mib", "limit_mib"),
    [(False, [0], 600), (True, [0], 1000), (False, [50], 600), (False, [50, 100, 350, 50], 1050)],
)
async def test_a_worker_collects_only_once_its_memory_has_grown_by_more_than_its_calls_took(
    show, monkeypatch, pause, calls_mib, limit_mib
):
    sizes, collected_at = count(400, 10), asyncio.Future()
    held = chain(calls_mib, repeat(calls_mib[-1]))
    monkeypatch.setattr(collector, "WEIGH_S", 0)
    monkeypatch.setattr(collector, "resident_bytes", lambda: next(sizes) * 2**20)
    monkeypatch.setattr(gc, "collect", lambda: collected_at.done() or collected_at.set_result(next(sizes)))
    show(1, pause=pause)
    collecting = asyncio.create_task(show.watcher.collect_by_memory(lambda: next(held) * 2**20))
    assert await collected_at == limit_mib + 20 and not gc.isenabled()
    collecting.cancel()


@pytest.mark.parametrize(("calls_mib", "limit"), [(0, 300_000), (50, 504_800)])
async def test_small_garbage_is_collected_though_it_only_fills_the_holes_that_earlier_garbage_left(
    show, monkeypatch, calls_mib, limit
):
    monkeypatch.setattr(collector, "WEIGH_S", 0)
    monkeypatch.setattr(collector, "resident_bytes", lambda: 2**30)
    gc.collect()
    collecting = asyncio.create_task(show.watcher.collect_by_memory(lambda: calls_mib * 2**20))
    most = 0
    for _ in range(100):
        await asyncio.sleep(0)
        for _ in range(10_000):
            (cycle := []).append(cycle)
        most = max(most, gc.get_count()[0])
    collecting.cancel()
    assert limit < most < limit + 30_000


@pytest.mark.parametrize(
    ("is_worker", "busy", "growth", "gives_back"),
    [(True, True, 0, False), (True, False, 0, True), (False, True, 0, False), (False, True, 2**30, True)],
)
async def test_a_busy_process_keeps_its_free_memory_until_it_grows(
    show, monkeypatch, is_worker, busy, growth, gives_back
):
    monkeypatch.setattr(collector, "resident_bytes", count(0, growth).__next__)
    done, loop = asyncio.Queue(), asyncio.get_running_loop()
    monkeypatch.setattr(collector, "GIVE_BACK_S", 0)
    monkeypatch.setattr(collector, "time", SimpleNamespace(thread_time=count(0, busy).__next__))
    monkeypatch.setattr(collector, "give_back_memory", lambda: done.put_nowait(True))
    monkeypatch.setattr(
        collector, "into_huge_pages", lambda: loop.call_soon_threadsafe(done.put_nowait, False)
    )
    chores = [partial(show.watcher.collect_by_memory, int)] * is_worker + [show.watcher.give_back]
    tasks = [asyncio.create_task(chore()) for chore in chores]
    assert await done.get() == gives_back
    for task in tasks:
        task.cancel()
    await loop.shutdown_default_executor()
