"""A cluster holds one run. A resume discards the present timeline, so it must be that run's own.

A job says which run it belongs to in two ways. Its `run` is a name, and settles the matter. Its `prefix` is
only how it names its checkpoints, so a different one is refused only where it would cost the run some work.
"""

from typing import NamedTuple

from msgspec.structs import replace

from rollbook.core.cluster.run import Run, Source
from rollbook.core.errors import ApiError

_ADVICE = "Give each run a cluster of its own, or resume with `take_over` to discard that one's work."


class Claim(NamedTuple):
    """What a resume says of the job that sent it."""

    name: str | None = None
    prefix: str = ""
    take_over: bool = False

    def require_name(self, run: Run) -> None:
        """A job that gives no name is not the named run."""
        if run.name not in (None, self.name) and not self.take_over:
            raise ApiError(409, "other_run", f"This cluster holds the run {run.name!r}. {_ADVICE}")

    def has_other_prefix(self, run: Run, source: Source) -> bool:
        """`source` is where the resume would go on from.

        The empty prefix covers every name. So after it, any checkpoint in the cluster is the run's own.
        """
        covered = run.prefix == "" and source == "cluster"
        return run.prefix not in (None, self.prefix) and not covered and not self.take_over

    def staked(self, run: Run) -> Run:
        self.require_name(run)
        holding = run.holding if run.name == self.name else None
        return replace(run, name=self.name, prefix=self.prefix, holding=holding)


def other_prefix(run: Run) -> ApiError:
    return ApiError(409, "other_run", f"A run with the prefix {run.prefix!r} is at work here. {_ADVICE}")
