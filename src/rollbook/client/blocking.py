"""The trainer's client for code that is not async. Each operation runs the async client in a thread."""

import asyncio
import functools
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import Future, wait
from contextlib import AbstractContextManager, contextmanager
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar

from rollbook.client.asynchronous import AsyncRollbook
from rollbook.client.attempt import Attempt
from rollbook.client.base import ClientBase
from rollbook.client.paused import Paused
from rollbook.client.records import Checkpoint
from rollbook.client.rolling import Roll
from rollbook.client.steps import OnDoubt
from rollbook.client.threads import private_loop, run_apart
from rollbook.client.transport import Rows

P = ParamSpec("P")
T = TypeVar("T")
A = TypeVar("A", bound=Attempt)
W = TypeVar("W")
W_co = TypeVar("W_co", covariant=True)


class _HasAsyncClient(Protocol[W_co]):
    @property
    def _async(self) -> W_co: ...


def _blocking(
    method: Callable[Concatenate[W, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[_HasAsyncClient[W], P], T]:
    @functools.wraps(method)
    def call(self: _HasAsyncClient[W], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return run_apart(method(self._async, *args, **kwargs))

    return call


def _result(future: Future[T]) -> T:
    """Waits in steps. A signal that comes just before a wait, or to another thread, does not end it."""
    while not wait([future], timeout=0.2).done:
        pass
    return future.result()


def _iterating(
    method: Callable[Concatenate[AsyncRollbook, P], Rows[T]],
) -> Callable[Concatenate["Rollbook", P], Iterator[T]]:
    @functools.wraps(method)
    def rows(self: "Rollbook", /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        batches = method(self._async, *args, **kwargs).batches()

        async def more() -> list[T] | None:
            return await anext(batches, None)

        with private_loop() as loop:
            try:
                while (batch := _result(asyncio.run_coroutine_threadsafe(more(), loop))) is not None:
                    yield from batch
            except GeneratorExit:  # The caller has seen enough. Close the connection before the loop.
                asyncio.run_coroutine_threadsafe(batches.aclose(), loop)
                raise

    return rows


@contextmanager
def _entered(attempt: Attempt, seen_as: T) -> Iterator[T]:
    try:  # An interruption may come on either side of a step, and only an open attempt is aborted.
        run_apart(attempt.__aenter__())
        yield seen_as
        run_apart(attempt.__aexit__(None, None, None))
    except BaseException as error:
        run_apart(attempt.__aexit__(type(error), error, error.__traceback__))
        raise


def _block(
    method: Callable[Concatenate[AsyncRollbook, P], A], view: Callable[[A], T]
) -> Callable[Concatenate["Rollbook", P], AbstractContextManager[T]]:
    @functools.wraps(method)
    def block(self: "Rollbook", /, *args: P.args, **kwargs: P.kwargs) -> AbstractContextManager[T]:
        attempt = method(self._async, *args, **kwargs)
        return _entered(attempt, view(attempt))

    return block


class BlockingAttempt:
    """A block's object, with methods that block. Its attributes are those of the async one."""

    name: str
    metadata: Any
    without: list[str]
    failures: dict[str, str]
    snapshots: dict[str, str | None]
    prepared: Checkpoint
    committed: Checkpoint
    outcome_unknown: bool

    def __init__(self, attempt: Attempt) -> None:
        vars(self)["_async"] = attempt

    def __getattr__(self, name: str) -> Any:
        return getattr(vars(self).get("_async"), name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(vars(self)["_async"], name, value)


class BlockingPaused(BlockingAttempt):
    _async: Paused

    each = _blocking(Paused.each)
    reopen = _blocking(Paused.reopen)
    wait = _blocking(Paused.wait)


class BlockingRoll(BlockingAttempt):
    _async: Roll
    opened: Checkpoint

    each = _blocking(Roll.each)
    uncut = _blocking(Roll.uncut)
    hold = _blocking(Roll.hold)
    release = _blocking(Roll.release)
    wait = _blocking(Roll.wait)


class Rollbook(ClientBase):
    """Control requests that block. The methods are those of `AsyncRollbook`."""

    @functools.cached_property
    def _async(self) -> AsyncRollbook:
        clone = AsyncRollbook(self._cluster.urls, self._cluster.token, timeout_s=self._timeout_s, ca=self.ca)
        clone._unanswered, clone._timeline = self._unanswered, self._timeline
        clone._cluster, clone._launched = self._cluster, self._launched
        return clone

    def join(self, name: str, *, on_doubt: OnDoubt = "refuse") -> BlockingRoll:
        """Take snapshots for another process's roll. Hand that one its `snapshots` and `without`."""
        return BlockingRoll(run_apart(self._async.join(name, on_doubt=on_doubt)))

    checkpoint = _block(AsyncRollbook.checkpoint, BlockingPaused)
    rolling = _block(AsyncRollbook.rolling, BlockingRoll)
    open = _blocking(AsyncRollbook.open)
    hold = _blocking(AsyncRollbook.hold)
    release = _blocking(AsyncRollbook.release)
    uncut = _blocking(AsyncRollbook.uncut)
    prepare = _blocking(AsyncRollbook.prepare)
    reopen = _blocking(AsyncRollbook.reopen)
    commit = _blocking(AsyncRollbook.commit)
    abort = _blocking(AsyncRollbook.abort)
    restore = _blocking(AsyncRollbook.restore)
    resume = _blocking(AsyncRollbook.resume)
    rewind = _blocking(AsyncRollbook.rewind)
    timeline = _blocking(AsyncRollbook.timeline)
    save = _blocking(AsyncRollbook.save)
    load = _blocking(AsyncRollbook.load)
    get_checkpoint = _blocking(AsyncRollbook.get_checkpoint)
    checkpoints = _iterating(AsyncRollbook.checkpoints)
    checkpoint_calls = _iterating(AsyncRollbook.checkpoint_calls)
    checkpoint_rollouts = _iterating(AsyncRollbook.checkpoint_rollouts)
    checkpoint_unconfirmed = _iterating(AsyncRollbook.checkpoint_unconfirmed)
    calls = _iterating(AsyncRollbook.calls)
    samples = _blocking(AsyncRollbook.samples)
    all_samples = _iterating(AsyncRollbook.all_samples)
    follow = _iterating(AsyncRollbook.follow)
    repartition = _blocking(AsyncRollbook.repartition)
    claim = _blocking(AsyncRollbook.claim)
    claimed = _blocking(AsyncRollbook.claimed)
    give_up_claim = _blocking(AsyncRollbook.give_up_claim)
    set_weights = _blocking(AsyncRollbook.set_weights)
    engines = _blocking(AsyncRollbook.engines)
    set_engines = _blocking(AsyncRollbook.set_engines)
    start = _blocking(AsyncRollbook.start)
    fork = _blocking(AsyncRollbook.fork)
    abandon = _blocking(AsyncRollbook.abandon)
    cancel = _blocking(AsyncRollbook.cancel)
    finish = _blocking(AsyncRollbook.finish)
    ack = _blocking(AsyncRollbook.ack)
    endings = _blocking(AsyncRollbook.endings)
    delete_rollout = _blocking(AsyncRollbook.delete_rollout)
    delete_rollouts = _blocking(AsyncRollbook.delete_rollouts)
    retire = _blocking(AsyncRollbook.retire)
    release_rollouts = _blocking(AsyncRollbook.release_rollouts)
    pin = _blocking(AsyncRollbook.pin)
    delete_checkpoint = _blocking(AsyncRollbook.delete_checkpoint)
    delete_checkpoints = _blocking(AsyncRollbook.delete_checkpoints)
    keep_last = _blocking(AsyncRollbook.keep_last)
    explain = _blocking(AsyncRollbook.explain)
    tree = _blocking(AsyncRollbook.tree)
    rollouts = _iterating(AsyncRollbook.rollouts)
    transcript = _blocking(AsyncRollbook.transcript)
    status = _blocking(AsyncRollbook.status)
    verify = _blocking(AsyncRollbook.verify)
    hosts = _blocking(AsyncRollbook.hosts)
    add_host = _blocking(AsyncRollbook.add_host)
    drain_host = _blocking(AsyncRollbook.drain_host)
    quarantine_host = _blocking(AsyncRollbook.quarantine_host)
    release_host = _blocking(AsyncRollbook.release_host)
    remove_host = _blocking(AsyncRollbook.remove_host)
