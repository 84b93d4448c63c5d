"""The requests that have been obeyed or refused, so that a late copy of one undoes nothing newer."""

import re
from hashlib import blake2b

from msgspec import Struct
from msgspec.structs import replace

from rollbook.core.cluster.run import Change, Run
from rollbook.core.errors import ApiError

KEPT = 64
"""Of each kind, so that a trainer that polls with one request pushes out no other's id."""
_DIGEST_BYTES = {
    "refused restore ": 9,
    "refused commit ": 10,
    "refused load ": 11,
    "latest refusal ": 12,
    "refused with no epoch ": 13,
}
"""A digest's length tells its kind. Deletions and host changes have 8 bytes."""
_ORDERED = re.compile(r"after:([0-9a-f]*):(.*)", re.DOTALL)
"""An id that names the latest refusal which its sender knows of."""


class Spent(ApiError):
    def __init__(self, next_id: str | None = None, message: str = "") -> None:
        which = "like this one, since its id was drawn," if next_id else "with this `request_id`"
        super().__init__(409, "request_spent", message or f"A request {which} has had its answer.")
        self.next_id = next_id
        """A sender that still waits asks again with this. Nobody does so for a late copy."""


class Guard(Struct, frozen=True):
    """Keeps a commit, a restore or a load from acting once it has been refused, or a load once it is done.

    Its repeat may come from another program, with another id. So an ordered id is spent by any later refusal
    about the same subject.
    """

    subject: str
    """The verb, and the epoch or the name."""
    request: str
    """What the copies of the request have in common."""
    request_id: str | None
    elsewhere: str | None = None
    """What is noted if a copy was refused under another subject."""
    even_with_no_id: bool = False
    """A late copy then has the same bytes as a retry, so both are refused."""

    @property
    def refusal(self) -> str:
        return f"refused {self.subject} {self.request}"

    @property
    def _mark(self) -> str:
        """It is noted right after the subject's latest refusal."""
        return f"latest refusal {self.subject}"

    def spending(self, run: Run) -> Change | None:
        if not (noted := obeying(run, self.refusal)):
            return None
        assert noted.run
        mark = _digest(run, self._mark)
        others = tuple(each for each in noted.run.obeyed if each != mark)
        return obeying(replace(run, obeyed=others), self._mark)

    def require(self, run: Run) -> None:
        if not self.request_id:
            if self.even_with_no_id and was_obeyed(run, self.refusal):
                what = "An equal request was refused, and this one may be a late copy of it."
                raise Spent(message=f"{what} Send it with a new `request_id`.")
            return
        if ordered := _ORDERED.fullmatch(self.request_id):
            mark = _digest(run, self._mark)
            latest = run.obeyed[run.obeyed.index(mark) - 1].hex() if mark in run.obeyed else ""
            if ordered[1] != latest:
                raise Spent(f"after:{latest}:{ordered[2]}")
        require_unrefused(run, self.refusal)
        require_unrefused(run, self.elsewhere)


def was_obeyed(run: Run, request: str | None) -> bool:
    """`request` is the path and the `request_id`, if it has one."""
    return request is not None and _digest(run, request) in run.obeyed


def obeying(run: Run, request: str | None, change: Change | None = None) -> Change | None:
    """Even a request that changed nothing is noted, since its copy might."""
    if was_obeyed(run, request) or request is None:
        return change
    after = change.run if change and change.run else run
    noted = (*run.obeyed, _digest(run, request))
    forgotten = [each for each in noted if len(each) == len(noted[-1])][:-KEPT]
    return Change(replace(after, obeyed=tuple(each for each in noted if each not in forgotten)))


def require_unrefused(run: Run, refusal: str | None) -> None:
    """`refusal` is what was noted if a copy of the request was refused."""
    if was_obeyed(run, refusal):
        raise Spent


def _digest(run: Run, request: str) -> bytes:
    size = next((size for kind, size in _DIGEST_BYTES.items() if request.startswith(kind)), 8)
    return blake2b(f"{run.timeline} {request}".encode(), digest_size=size).digest()
