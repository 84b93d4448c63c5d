"""A rolling checkpoint's `with` block. Each rollout is held, snapshotted and released by itself."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from copy import copy
from dataclasses import dataclass
from functools import partial
from typing import Any, Self, get_args

from rollbook.client import cancellation
from rollbook.client.attempt import Attempt
from rollbook.client.batches import RUN, Batches, in_runs
from rollbook.client.cancellation import despite_cancellation
from rollbook.client.cluster import shard_of
from rollbook.client.errors import CheckpointRefused, RollbookError
from rollbook.client.records import Checkpoint, Hold
from rollbook.client.snapshots import RETRY_S, TRIES, Snapshot, awaitable, require_usable, try_once
from rollbook.client.steps import CheckpointSteps, OnDoubt, When

ROLL_LIMIT_S = 600.0
UNSETTLED_S = 30.0
"""How long a rollout may go on answering `sending` or `in_doubt`. Its agent's next request settles either."""
WAIT_S = 120.0
"""How long `each` waits for an agent to finish its tool, by default."""
LONGEST_ASK_S, SHORTEST_ASK_S = 5.0, 1.0
"""How much of that one request waits. `when` and `only` are asked again before the next."""
ASKS_PER_S = 200
"""Between those bounds, it waits so long that there are no more."""


@dataclass
class _Try:
    """One hold of a rollout, from asking for it until its release is answered."""

    hold: Hold | None = None
    taken: bool = False
    """Its snapshot succeeded, so the ledger may have cut it."""
    id: str | None = None
    given_up: bool = False
    """It is in `without` until a later `each` learns what its release did."""


@dataclass(frozen=True)
class _Moment:
    """When `each` holds a rollout."""

    when: Callable[[str], When]
    wait_s: float
    only: Callable[[str], bool]
    ask_s: float

    @classmethod
    def checked(
        cls,
        when: When | Callable[[str], When],
        wait_s: float | None,
        only: Callable[[str], bool] | None,
        at_once: int,
    ) -> Self:
        if not callable(when) and when not in get_args(When):
            raise ValueError(f'when must be "now" or "in_call", not {when!r}.')
        if wait_s is not None and (when == "now" or not wait_s >= 0):
            raise ValueError(
                f'wait_s must be 0 or more and goes only with when="in_call", not {wait_s} with {when!r}.'
            )
        wait_s = WAIT_S if wait_s is None else wait_s
        ask_s = min(max(at_once / ASKS_PER_S, SHORTEST_ASK_S), LONGEST_ASK_S)
        return cls(when if callable(when) else lambda _: when, wait_s, only or (lambda _: True), ask_s)


class _Shared:
    """The requests of one `each`. It has one task for each rollout, and those share them."""

    def __init__(self, book: CheckpointSteps, roll: Checkpoint, on_doubt: OnDoubt, shards: int) -> None:
        self._hold = partial(book.hold, roll.name, epoch=roll.epoch, on_doubt=on_doubt)
        self._shards = shards
        # A hold that waits its turn has not begun, but a release that waited would keep a reply back.
        self._holds = Batches[int, str](lambda _, rollouts: self._hold(rollouts, wait=False), in_turn=True)
        self._releases = Batches[bool, Hold](
            lambda ok, holds: book.release(roll.name, holds, epoch=roll.epoch, ok=ok), in_turn=False
        )

    async def hold(self, rollout: str) -> list[Hold]:
        """It shares with its own shard's rollouts, and waits alone for a reply that is being sent.

        So no slow shard and no slow reader keeps another rollout held.
        """
        hold = await self._holds.ask(shard_of(rollout, self._shards), rollout)
        return await self._hold([rollout]) if hold.state == "sending" else [hold]

    async def release(self, hold: Hold, ok: bool) -> list[Hold]:
        return [await self._releases.ask(ok, hold)]

    async def close(self) -> None:
        await asyncio.gather(*self._holds.cancel(), *self._releases.cancel(), return_exceptions=True)


class Roll(Attempt):
    """It commits if the block ends well, and aborts if it raises."""

    __slots__ = ("_on_doubt", "_shared", "_tries", "_turns")

    def __init__(
        self,
        book: CheckpointSteps,
        name: str,
        *,
        metadata: Any = None,
        limit_s: float = ROLL_LIMIT_S,
        hold_limit_s: float | None = None,
        on_doubt: OnDoubt = "refuse",
        wait_saved: bool = False,
        wait: bool = True,
        opened: Checkpoint | None = None,
    ) -> None:
        super().__init__(
            book,
            name,
            {} if metadata is None else metadata,
            {"limit_s": math.inf if opened else limit_s, "hold_limit_s": hold_limit_s},
            wait_saved=wait_saved,
            wait=wait,
        )
        self._on_doubt: OnDoubt = on_doubt
        self._tries: dict[str, _Try] = {}
        self._turns: dict[str, object] = {}
        """Which `each` is at work on a rollout, since two may overlap."""
        self._shared: _Shared | None = None
        """Only the copy that `each` works with has one, and that asks for one rollout at a time."""
        if opened:
            self.prepared, self._entered = opened, True

    @property
    def opened(self) -> Checkpoint:
        """What `open` answered."""
        return self.prepared

    async def _begin(self) -> Checkpoint:
        return await self._book.open(self.name, **self._options)

    def _final_contents(self) -> dict[str, Any]:
        if unknown := [id for id, each in self._tries.items() if each.taken and id not in self.without]:
            self.without += unknown
        return super()._final_contents() | {"on_doubt": self._on_doubt}

    async def each(
        self,
        snapshot: Snapshot,
        *,
        at_once: int = 64,
        over_s: float = 0,
        only: Callable[[str], bool] | None = None,
        when: When | Callable[[str], When] = "now",
        wait_s: float | None = None,
    ) -> None:
        """Hold, snapshot and release every uncut rollout that is not in `without`, or `only` some of them.

        A plain function runs in a thread. It must leave the sandbox running, even if it raises. `over_s`
        spreads the snapshots over that long, where they would otherwise begin as soon as there is room.

        With `when="in_call"`, each is taken while its agent waits for the model, and so runs no tool. One
        that does not call within `wait_s`, 120 by default, goes in `without`. A function may choose `when`.
        """
        require_usable(snapshot, at_once)
        if not over_s >= 0:
            raise ValueError(f"over_s must be 0 or more, not {over_s}.")
        if over_s >= self._options["limit_s"]:
            raise ValueError(f"Snapshots over {over_s:g} s would outlast the roll. Give it a longer limit_s.")
        moment = _Moment.checked(when, wait_s, only, at_once)
        await self._settle([rollout for rollout, each in self._tries.items() if each.given_up])
        given_up, room = set(self.without), asyncio.Semaphore(at_once)
        rollouts = [each for each in await self.uncut() if each not in given_up and moment.only(each)]
        rollouts = in_runs(rollouts, shards := await self._book._shards(), at_once)
        began = time.monotonic()
        try:
            async with (
                self._busy(shards) as roll,
                awaitable(snapshot) as take,
                asyncio.TaskGroup() as tasks,
            ):
                for number, rollout in enumerate(rollouts):
                    early_s = began + over_s * number / len(rollouts) - time.monotonic()
                    if early_s > 0 or number % RUN == 0:
                        await asyncio.sleep(early_s)
                    await room.acquire()
                    tasks.create_task(roll._cut(rollout, take, moment, room))
        except BaseExceptionGroup as errors:  # When the roll ends early, every request fails alike.
            raise errors.exceptions[0] from errors.exceptions[0].__cause__
        finally:
            own = [rollout for rollout in rollouts if self._turns.get(rollout) is room]
            try:
                await self._let_go(own)
            finally:
                for rollout in own:
                    del self._turns[rollout]
        self._log_failures()

    async def uncut(self) -> list[str]:
        """The live rollouts that still need a snapshot."""
        return [each.rollout for each in await self._book.uncut(self.name, epoch=self.opened.epoch)]

    async def hold(
        self, rollouts: Iterable[str], *, when: When = "now", wait_s: float | None = None
    ) -> list[Hold]:
        """Keep replies from these rollouts. Snapshot those that are `held`, and release them."""
        if self._shared and when == "now":
            return await self._shared.hold(*rollouts)
        return await self._book.hold(
            self.name, rollouts, epoch=self.opened.epoch, on_doubt=self._on_doubt, when=when, wait_s=wait_s
        )

    async def release(self, holds: Iterable[Hold], *, ok: bool = True) -> list[Hold]:
        """Send their held replies. Without `ok` the snapshots failed, and the rollouts stay uncut."""
        if self._shared:
            (hold,) = holds
            return await self._shared.release(hold, ok)
        return await self._book.release(self.name, holds, epoch=self.opened.epoch, ok=ok)

    @asynccontextmanager
    async def _busy(self, shards: int) -> AsyncIterator[Self]:
        """A copy for many requests on this event loop. Its results go in this one's lists."""
        busy = copy(self)
        async with self._book._kept_open() as busy._book:
            busy._shared = shared = _Shared(busy._book, self.opened, self._on_doubt, shards)
            try:
                yield busy
            finally:
                await shared.close()

    async def _cut(
        self, rollout: str, take: Callable[[str], Awaitable[Any]], moment: _Moment, room: asyncio.Semaphore
    ) -> None:
        try:
            while self._turns.setdefault(rollout, room) is not room:
                await asyncio.sleep(RETRY_S)
            if failure := await self._try_thrice(rollout, take, moment):
                self._go_without(rollout, failure)
            del self._turns[rollout]
        finally:
            room.release()

    async def _let_go(self, rollouts: list[str]) -> None:
        """End the tries that an error or a cancellation cut short. A cut that stays unknown is given up."""

        async def settle() -> None:
            try:
                await asyncio.wait_for(self._settle(rollouts), cancellation.GRACE_S)
            except CheckpointRefused:  # The roll is over, and its holds with it.
                self._tries.clear()
            except (RollbookError, TimeoutError):
                pass

        try:
            if rollouts:
                await despite_cancellation(settle)
        finally:
            for rollout in rollouts:
                if (left := self._tries.get(rollout)) and left.taken:
                    left.given_up = True
                    self._go_without(rollout, "its release had no answer")

    async def _settle(self, rollouts: list[str]) -> None:
        """A release that is repeated tells what the first did, and a hold gives the same token."""
        book, epoch = self._book, self.opened.epoch
        tries = {rollout: self._tries[rollout] for rollout in rollouts if rollout in self._tries}

        async def release(ok: bool) -> None:
            holds = [each.hold for each in tries.values() if each.hold and each.taken == ok]
            for released in await book.release(self.name, holds, epoch=epoch, ok=ok) if holds else ():
                self._note(released)

        await release(ok=True)
        if unknown := [rollout for rollout, each in tries.items() if not each.hold]:
            for hold in await book.hold(self.name, unknown, epoch=epoch):
                self._note(hold)
        await release(ok=False)

    def _note(self, answer: Hold) -> None:
        """What a hold or a release answered."""
        rollout = answer.rollout
        if answer.state == "held":
            self._tries.setdefault(rollout, _Try()).hold = answer
        elif (over := self._tries.pop(rollout, None)) and over.taken:
            if answer.state == "cut":
                self.snapshots[rollout] = over.id
            if over.given_up:
                self.failures.pop(rollout, None)
                with suppress(ValueError):
                    self.without.remove(rollout)

    async def _try_thrice(
        self, rollout: str, take: Callable[[str], Awaitable[Any]], moment: _Moment
    ) -> str | None:
        """Returns why it has no snapshot, if it needs one."""
        tries = 0
        while isinstance(hold := await self._hold_when(rollout, moment), Hold):
            if hold.state != "held" or not (failure := await self._snapshot(hold, take)):
                return None
            if (tries := tries + 1) == TRIES:
                return f"{TRIES} snapshots failed, and the last {failure}"
            await asyncio.sleep(RETRY_S)
        return hold

    async def _hold_when(self, rollout: str, moment: _Moment) -> Hold | str | None:
        """Asks until it is held or needs no hold. It returns why it gave up, or None if `only` did."""
        began = time.monotonic()
        while moment.only(rollout):
            when, left_s = moment.when(rollout), max(0, began + moment.wait_s - time.monotonic())
            self._tries[rollout] = _Try()
            wait_s = min(left_s, moment.ask_s) if when == "in_call" else None
            (hold,) = await self.hold([rollout], when=when, wait_s=wait_s)
            self._note(hold)
            if hold.state == "working":
                if left_s <= moment.ask_s:
                    return f"its agent did not call the model within {moment.wait_s:g} s"
            elif hold.state in ("sending", "in_doubt"):
                patience_s = max(UNSETTLED_S, moment.wait_s if when == "in_call" else 0)
                if time.monotonic() - began > patience_s:
                    return f"it could not be held for {patience_s:g} s ({hold.state})"
                await asyncio.sleep(RETRY_S)
            else:
                return hold
        return None

    async def _snapshot(self, hold: Hold, take: Callable[[str], Awaitable[Any]]) -> str | None:
        """Returns how the try failed, if it did."""
        id, failure = await try_once(take, hold.rollout)
        if not failure:
            self._tries[hold.rollout] = _Try(hold, True, id)
        (released,) = await self.release([hold], ok=not failure)
        self._note(released)
        if released.state == "ended":
            return None
        return failure or (
            "took so long that its hold lapsed (see hold_limit_s)" if released.state == "lapsed" else None
        )
