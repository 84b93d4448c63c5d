"""The order and the pace of a pause's `each`, against a stand-in for the cluster."""

import asyncio
from contextlib import ExitStack, asynccontextmanager
from itertools import count
from types import SimpleNamespace

import pytest

from rollbook.client import paused
from rollbook.system import open_calls

ROLLOUTS = [f"r{number}" for number in range(500)]


class Book:
    def __init__(self, sending=()):
        self.sending, self.events = list(sending), []

    async def prepare(self, name):
        return SimpleNamespace(epoch=1, sending=self.sending)

    async def reopen(self, name, rollouts, **_):
        self.events += [("reopen", each) for each in rollouts]
        return self.sending

    async def commit(self, name, **_):
        return SimpleNamespace(state="committed")

    @asynccontextmanager
    async def _relayed(self):
        yield self

    async def each(self, meanwhile=lambda rollout: asyncio.sleep(0), at_once=None):
        async def snapshot(rollout):
            self.events.append(("snapshot", rollout))
            await meanwhile(rollout)

        async with paused.Paused(self, "step", {}, {}) as attempt:
            await attempt.each(snapshot, ROLLOUTS, at_once=at_once or len(ROLLOUTS))
        assert sorted(self.of("snapshot")) == sorted(self.of("reopen")) == sorted(ROLLOUTS)
        assert not attempt.without

    def of(self, kind):
        return [rollout for each, rollout in self.events if each == kind]


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    """It stands still, so that no busy machine falls behind."""
    monkeypatch.setattr(paused, "time", clock := SimpleNamespace(monotonic=float, sleep=bool))
    return clock


async def test_the_first_rollouts_go_on_before_the_last_snapshots_begin():
    await (book := Book()).each()
    assert book.events.index(("reopen", "r0")) < book.events.index(("snapshot", "r250"))


async def test_snapshots_that_take_long_are_all_under_way_together():
    together = asyncio.Barrier(len(ROLLOUTS))
    await Book().each(lambda _: together.wait())


async def test_on_a_slow_loop_they_begin_within_a_few_turns(clock):
    clock.monotonic, turns, seen = count().__next__, count(), []

    def turn():
        next(turns)
        loop.call_soon(turn)

    async def note(_):
        seen.append(repr(turns))

    (loop := asyncio.get_running_loop()).call_soon(turn)
    await Book().each(note)
    assert len(set(seen)) <= 3


async def test_the_rollouts_of_this_process_that_are_in_a_call_go_first():
    async def call_late(rollout):
        if rollout == "r0":
            with open_calls.calling("r499"):
                pass

    with open_calls.calling("r300"), open_calls.calling("another job's"), open_calls.calling("r200"):
        with open_calls.calling("r400"):
            pass
        await (book := Book()).each(call_late, at_once=1)
    assert book.of("snapshot")[:5] == ["r300", "r200", "r0", "r499", "r1"]


async def test_no_other_work_comes_between_the_snapshots_of_those_in_a_call():
    with ExitStack() as calls:
        for rollout in ROLLOUTS[:200]:
            calls.enter_context(open_calls.calling(rollout))
        await (book := Book()).each()
    assert book.events[:200] == [("snapshot", each) for each in ROLLOUTS[:200]]


async def test_a_call_does_not_hurry_a_rollout_that_a_reply_may_still_reach():
    async def end_the_sending(rollout):
        if rollout == "r499":
            book.sending = []

    with open_calls.calling("r7"):
        await (book := Book(sending=["r7"])).each(end_the_sending)
    assert book.of("snapshot")[-1] == "r7"
