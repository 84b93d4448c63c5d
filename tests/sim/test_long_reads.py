"""Reads that queue for a leader's thread for longer than a worker waits for an answer."""

import asyncio

import pytest

from rollbook.core.commands import Declare
from rollbook.core.shard.state import labour
from rollbook.protocol.control.records import tell
from rollbook.protocol.control.sample_reader import SampleReader
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import every
from rollbook.sim.loop import Loop
from rollbook.sim.requests import collect
from tests.sim.stage import perform

JOB_S = 3


@pytest.fixture
def jobs(monkeypatch):
    """Every rollout is long, and each job of a thread takes `JOB_S`. Lists those that have begun."""
    begun = []

    async def run(work):
        begun.append(work)
        await asyncio.sleep(JOB_S)
        return work()

    monkeypatch.setattr(labour, "LONG_CALLS", 1)
    monkeypatch.setattr(Loop, "run_in_executor", lambda loop, _, work: loop.create_task(run(work)))
    return begun


async def calls_of(session, rollout):
    (outline,) = await collect(SampleReader(Shards(session)).outlines_of([rollout]))
    return [step.id for step in outline.steps]


def play(work):
    """Runs `work` once on a worker, with its session and one call of each of ten rollouts."""

    async def script(stage):
        calls, done = [await stage.call(stage.workers[0]) for _ in range(10)], []

        async def run(worker):
            await work(stage, worker.session, calls)
            done.append(True)

        await asyncio.sleep(1)
        stage.cluster.run_on(stage.workers[1], run)
        await stage.until(lambda: done)

    assert perform(script, 1, small_buffers=False) is None


def test_reads_at_once_are_all_answered_and_each_is_worked_out_once(jobs):
    async def work(_, session, calls):
        found = await every(calls_of(session, each.prompt.rollout) for each in calls)
        assert found == [[each.call] for each in calls] and len(jobs) == len(calls)

    play(work)


def test_only_the_first_ending_says_that_it_ended_the_rollout(jobs, monkeypatch):
    async def work(_, session, calls):
        ending = Declare(calls[0].prompt.rollout, 0, ending="cancelled")
        answers = [await tell(Shards(session), ending) for _ in range(2)]
        assert jobs and [(each.replies, each.ended_now) for each in answers] == [(1, True), (1, False)]

    monkeypatch.setitem(globals(), "JOB_S", 0.1)
    play(work)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The shard takes the second try for a repeat.")
def test_an_ending_whose_first_answer_is_lost_is_still_counted():
    answers = []

    async def work(_, session, calls):
        ask = (shards := Shards(session)).ask_about

        async def twice(rollout, command):
            await ask(rollout, command)
            return await ask(rollout, command)

        shards.ask_about = twice
        answers.append(await tell(shards, Declare(calls[0].prompt.rollout, 0, ending="cancelled")))

    play(work)
    assert answers[0].ended_now


def test_reads_that_nobody_waits_for_leave_the_queue(jobs):
    async def work(_, session, calls):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(every(calls_of(session, each.prompt.rollout) for each in calls), 1)
        await asyncio.sleep(JOB_S * len(calls))
        assert 0 < len(jobs) <= 2

    play(work)


def test_an_equal_read_that_is_asked_later_does_not_get_the_earlier_ones_answer(jobs):
    async def work(stage, session, calls):
        rollout = calls[0].prompt.rollout
        earlier = asyncio.ensure_future(calls_of(session, rollout))
        await stage.until(lambda: jobs)
        second = stage.send(stage.workers[0], stage.fleet.next_prompt(calls[0])).exchange
        await stage.until(lambda: second.read)
        assert not earlier.done()
        assert await calls_of(session, rollout) == [calls[0].call, second.call]
        assert await earlier == [calls[0].call]

    play(work)
