"""When each shard has all the permissions of a checkpoint, and so may be asked to seal it.

No call joins an epoch once the gates are closed. So the reports of the close say which workers can still ask
a shard for a permission of that epoch, and the shard need wait for no other. See journal/sealing-by-shard.md.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain
from typing import NamedTuple, Self

from rollbook.core.cluster.run import Run
from rollbook.core.worker.gate import Report
from rollbook.protocol.waiting import Signal

_EVERY_SHARD = -1


class Stakes(NamedTuple):
    """What a prepare leaves for a commit on the same worker."""

    epoch: int
    roster: Mapping[str, int]
    shards: Mapping[str, Sequence[int]]
    """For each worker that had calls of that epoch open, their shards."""

    @classmethod
    def of(cls, run: Run, reports: Mapping[str, Report]) -> Self:
        shards = {worker: report.shards for worker, report in reports.items() if report.shards}
        return cls(run.epoch, run.roster, shards)


class Permissions:
    def __init__(self, run: Run, stakes: Stakes | None) -> None:
        """Without the stakes of this very pause and roster, every shard waits for every worker."""
        if stakes and (stakes.epoch, stakes.roster) == (run.epoch, run.roster):
            self._awaited = dict(stakes.shards)
        else:
            self._awaited = dict.fromkeys(run.roster, (_EVERY_SHARD,))
        self.workers = list(self._awaited)
        self._lacking = Counter(chain.from_iterable(self._awaited.values()))
        self._complete = defaultdict[int, Signal](Signal)

    def hear(self, worker: str) -> None:
        """That worker has reopened, and will ask for no more."""
        for shard in self._awaited.pop(worker, ()):
            self._lacking[shard] -= 1
            if not self._lacking[shard]:
                self._complete[shard].fire()

    async def all_given(self, shard: int) -> None:
        for each in (_EVERY_SHARD, shard):
            if self._lacking[each]:
                await self._complete[each].wait()
