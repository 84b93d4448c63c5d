"""A checkpoint's block that is cancelled in one of its own requests leaves no attempt open."""

import asyncio
import signal
import threading

import pytest

from rollbook import AsyncRollbook, Rollbook
from rollbook.client import cancellation
from rollbook.client.transport import Transport
from tests.support.waiting import PATIENCE_S


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


@pytest.fixture
def stall(monkeypatch):
    """The first request of a step calls `then`, before or after it arrives, and never has an answer."""
    real = Transport.request

    def stall(step, arrives, then):
        async def request(self, method, path, *rest, **options):
            if not path.endswith(step):
                return await real(self, method, path, *rest, **options)
            monkeypatch.setattr(Transport, "request", real)
            if arrives:
                await real(self, method, path, *rest, **options)
            then()
            return await asyncio.sleep(PATIENCE_S)

        monkeypatch.setattr(Transport, "request", request)

    return stall


@pytest.mark.parametrize("arrives", [False, True])
@pytest.mark.parametrize(
    ("kind", "step"),
    [("checkpoint", "prepare"), ("rolling", "open"), ("checkpoint", "commit"), ("rolling", "abort")],
)
async def test_every_task_is_cancelled_during_a_step(kind, step, arrives, scene, book, stall):
    name, others = scene.checkpoint().name, asyncio.all_tasks()
    attempt = getattr(AsyncRollbook.from_dir(scene.cluster.dir), kind)(name)

    async def block():
        async with attempt:
            if step == "abort":
                raise OSError

    stall(step, arrives, lambda: [each.cancel() for each in asyncio.all_tasks() - others])
    await asyncio.wait([task := asyncio.create_task(block())], timeout=PATIENCE_S)
    too_late = step == "commit" and arrives
    assert task.cancelled() and hasattr(attempt, "committed") == too_late and not attempt.outcome_unknown
    assert book.get_checkpoint(name).state == ("committed" if too_late else "aborted")


async def test_a_cancelled_block_says_that_it_may_have_committed(scene, book, stall, monkeypatch):
    attempt = AsyncRollbook.from_dir(scene.cluster.dir).checkpoint(scene.checkpoint().name)

    async def block():
        with pytest.raises(asyncio.CancelledError, match="is committed is unknown"):
            async with attempt:
                pass

    def cut_off():
        patch.setattr(AsyncRollbook, "abort", lambda *_, **__: asyncio.sleep(PATIENCE_S))
        task.cancel()

    with monkeypatch.context() as patch:
        patch.setattr(cancellation, "GRACE_S", 0.1)
        stall("commit", True, cut_off)
        await (task := asyncio.create_task(block()))
    assert attempt.outcome_unknown and book.get_checkpoint(attempt.name).state == "committed"


@pytest.mark.parametrize(
    ("step", "arrives", "state"),
    [("prepare", True, "aborted"), ("commit", False, "aborted"), ("commit", True, "committed")],
)
def test_a_blocking_block_is_interrupted_during_a_step(step, arrives, state, scene, book, stall):
    name, before = scene.checkpoint().name, signal.signal(signal.SIGUSR2, signal.default_int_handler)
    stall(step, arrives, lambda: signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR2))
    try:
        with pytest.raises(KeyboardInterrupt) as caught, book.checkpoint(name):
            pass
    finally:
        signal.signal(signal.SIGUSR2, before)
    assert book.get_checkpoint(name).state == state
    assert ("Keep its snapshots" in str(getattr(caught.value, "__notes__", ""))) == (state == "committed")
