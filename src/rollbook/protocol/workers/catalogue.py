"""A worker's copy of the list of checkpoints, for people to look at. Nothing is decided by it."""

import asyncio

from msgspec.structs import replace

from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.protocol.view import View

_PAUSES_KEPT = 16


def version(run: Run) -> str:
    """It changes when the list does, except for an attempt that is refused as `busy`."""
    return f"{run.epoch} {run.deletions} {sorted(run.loading)} {run.pause and run.pause.checkpoint.state}"


class Catalogue:
    """The whole list is long and has every checkpoint's metadata, so after a pause only one is read."""

    def __init__(self, view: View) -> None:
        self._view = view
        self._reading = asyncio.Lock()
        self._known: dict[str, Checkpoint] = {}
        self._as_of: Run | None = None
        self._paused: dict[int, str] = {}
        """The name that each recent epoch was closed for."""
        self._loads_seen = False
        view.listeners.append(self._observe)

    def _observe(self) -> None:
        run = self._view.run
        self._loads_seen |= bool(run.loading)
        if run.pause:
            self._paused[run.epoch] = run.pause.checkpoint.name
            self._paused = dict(list(self._paused.items())[-_PAUSES_KEPT:])

    async def checkpoints(self, *, afresh: bool = False) -> list[Checkpoint]:
        """The latest attempt of each name, oldest first, without its metadata or cuts."""
        async with self._reading:
            run = self._view.run
            if (names := None if afresh or self._loads_seen else self._decided_since(run)) is None:
                self._as_of, self._loads_seen = None, bool(run.loading)
                self._known = {each.name: _slim(each) for each in await self._view.checkpoints()}
            for name in names or ():
                if stored := (await self._view.read(name)).stored:
                    self._known[name] = _slim(stored)
            self._as_of = run
        latest = self._known | ({run.pause.checkpoint.name: run.pause.checkpoint} if run.pause else {})
        return sorted(latest.values(), key=lambda attempt: (attempt.epoch, attempt.name))

    def _decided_since(self, run: Run) -> list[str] | None:
        """None unless the pauses that this worker saw account for every change."""
        if not (before := self._as_of) or before.deletions != run.deletions:
            return None
        epochs = range(before.epoch, run.epoch)
        return [self._paused[e] for e in epochs] if all(e in self._paused for e in epochs) else None


def _slim(checkpoint: Checkpoint) -> Checkpoint:
    return replace(checkpoint, metadata=b"null", cuts=())
