"""A worker's copy of the list of checkpoints, for people to look at. Nothing is decided by it."""

from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.protocol.view import View


def version(run: Run) -> str:
    """It changes when the list does, except for an attempt that is refused as `busy`."""
    return f"{run.epoch} {run.deletions} {sorted(run.loading)} {run.attempt and run.attempt.state}"


class Catalogue:
    """It needs the control store only if the run's record says that the list may have changed."""

    def __init__(self, view: View) -> None:
        self._view = view
        self._known: list[Checkpoint] = []
        self._as_of: tuple[str, int] | None = None
        self._loads_seen = 0
        view.listeners.append(self._observe)

    def _observe(self) -> None:
        self._loads_seen += bool(self._view.run.loading)

    async def checkpoints(self, *, afresh: bool = False) -> list[Checkpoint]:
        """The latest attempt of each name, oldest first."""
        as_of = version(self._view.run), self._loads_seen
        if afresh or as_of != self._as_of:
            self._known, self._as_of = await self._view.checkpoints(), as_of
        return self._known
