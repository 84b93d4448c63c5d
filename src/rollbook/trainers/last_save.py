"""A save as the job keeps it in memory, and the folder that it goes to."""

from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from rollbook.client import RollbookError
from rollbook.client.records import CheckpointRollout
from rollbook.trainers import saved
from rollbook.trainers.saved import Saved


@dataclass
class Cut:
    file: Saved
    live: dict[str, CheckpointRollout]
    """The rollouts that had not ended in the ledger's checkpoint."""
    weights: int = 0
    """No call in it is from the weights of a later step."""

    def reached(self, key: str) -> tuple[str, object] | None:
        """The task's rollout, and its outcome or last call. None if it would go on from nothing."""
        if progress := self.file.tasks.get(key):
            record = self.live.get(progress.rollout)
            if furthest := progress.outcome or (record and record.last_call):
                return progress.rollout, furthest
        return None

    def has(self, key: str) -> bool:
        progress = self.file.tasks.get(key)
        return bool(progress and (progress.outcome or progress.snapshot is not None))

    def has_outcome(self, key: str, rollout: str) -> bool:
        progress = self.file.tasks.get(key)
        return bool(progress and progress.rollout == rollout and progress.outcome)

    def lost(self, last: "Cut | None") -> int:
        """How many tasks would have to start again, though they would not from `last`."""
        if not last:
            return 0
        bare = [key for key in last.file.tasks if not self.reached(key)]
        return sum(1 for key in bare if last.reached(key) and not self._is_still(key))

    def ahead(self, last: "Cut") -> int:
        """How many tasks have come further than in `last`."""
        moved = [key for key in self.file.tasks if not self._is_still(key)]
        return sum(1 for key in moved if self.reached(key) not in (None, last.reached(key)))

    def _is_still(self, key: str) -> bool:
        """It has the snapshot of an earlier save."""
        progress = self.file.tasks.get(key)
        return bool(progress and progress.taken_in)


@dataclass
class Target:
    folder: Path
    step: int
    stands_for: Path | None = None
    """Another job's folder, or a link to one, which stays as it is."""
    owed: bool = False
    """A save fell short, and none has been written since."""
    earlier: Saved | None = None
    """What the folder had for an earlier step, if the trainer uses one folder for all."""


class Files:
    """It remembers the last file, since a trainer with one folder for all steps has each save read that."""

    def __init__(self) -> None:
        self._last: tuple[saved.Version | None, Saved] | None = None

    def write(self, target: Target, file: Saved) -> None:
        saved.write(target.folder, whole := replace(file, step=target.step, earlier=target.earlier))
        self._last = None
        with suppress(OSError):
            self._last = saved.version(target.folder), whole.copy()

    def read(self, folder: Path) -> Saved | None:
        version, found = saved.version(folder), saved.read(folder)
        self._last = (version, found.copy()) if found else None
        return found

    def target(self, folder: Path, step: int) -> Target:
        last, self._last, found = self._last, None, None
        if version := saved.version(folder):
            with suppress(RollbookError):
                found = last[1] if last and last[0] == version else saved.read(folder)
        return Target(folder, step, earlier=found and found.before_step(step))
