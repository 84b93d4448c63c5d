"""Which job has the cluster. A restore, a weight version and a list of engines each apply to all of it.

A job claims the cluster before it changes anything, and gives it up when it ends. A job that is killed gives
up nothing, and silence does not tell it from one that is suspended. So another gets in only with a reason:
it has the same name, or it goes on from the same work and the holder does not answer. See journal/claims.md.
"""

from typing import NamedTuple

from msgspec.structs import replace

from rollbook.core.cluster import notice
from rollbook.core.cluster.run import Change, Holding, Run
from rollbook.core.errors import ApiError

ANSWER_S = 5.0
"""How long the holder has to say that it is still at work."""
_RELATED_KEPT = 32
_ADVICE = "Give each job a cluster of its own. If that one has ended, give this one `take_over=True`."


class Applicant(NamedTuple):
    name: str
    """The same each time that the job is started."""
    holder: str
    """New each time."""
    follows: str | None = None
    """The job whose checkpoint it goes on from."""
    take_over: bool = False
    saved: bool = False
    """It has made its last save, so a preemption notice can end."""


def claim(run: Run, job: Applicant, unanswered: int = 0) -> Change | None:
    """Gives `job` the cluster, refuses it, or asks the holder, which `has_cluster` then shows.

    `unanswered` is the question to which this applicant has waited for an answer.
    """
    held = run.holding or Holding("")
    own = tuple(filter(None, (job.follows, job.name)))
    related = () if set(own).isdisjoint(held.related) else held.related
    if run.name not in (None, job.name) and not job.take_over:
        if not related:
            raise ApiError(409, "other_run", f"This cluster holds the run {run.name!r}. {_ADVICE}")
        if not unanswered:
            return ask(run)
        if held.asked != unanswered:
            raise ApiError(409, "other_run", f"The job {run.name!r} is at work on this cluster. {_ADVICE}")
    related = (*(each for each in related if each not in own), *dict.fromkeys(own))[-_RELATED_KEPT:]
    claimed = replace(
        notice.ended(run) if job.saved else run, name=job.name, holding=Holding(job.holder, related)
    )
    return None if claimed == run else Change(claimed)


def has_cluster(run: Run, holder: str) -> bool:
    return bool(run.holding and run.holding.holder == holder)


def ask(run: Run) -> Change | None:
    """The holder answers by claiming the cluster again."""
    if not run.holding or run.holding.asked:
        return None
    return Change(replace(run, holding=replace(run.holding, asked=run.serial)))


def give_up(run: Run, holder: str) -> Change | None:
    return Change(replace(notice.ended(run), name=None, holding=None)) if has_cluster(run, holder) else None
