"""Work on all of a long rollout's calls, which a leader does beside its event loop.

A decision that meets such a job raises `Laborious` before it has changed anything. The leader runs the job
in a thread and decides again, with the result at hand. A result counts only if its rollout has not changed
meanwhile, so it does not matter what the thread saw of a change.
"""

import dataclasses
from collections.abc import Callable, Hashable, Sized
from copy import copy
from functools import partial
from typing import Any, TypeVar, cast

from rollbook.core.shard.state.branch import Branch

T = TypeVar("T")

LONG_CALLS = 2000
"""A job on fewer calls takes under about 30 ms, and is done at once."""
_TRIES = 2
_ANY_VERSION = object()


class Laborious(Exception):
    def __init__(self, job: Callable[[], None]) -> None:
        self.job = job


class Labour:
    """The jobs of one command or chore. By default each is done at once."""

    def __init__(self) -> None:
        self._facts: Sized | None = None
        self._results: dict[Hashable, tuple[object, Any]] = {}
        self._tries: dict[Hashable, int] = {}

    def allow(self, facts: Sized | None) -> None:
        """Jobs may be put off for as long as the decision has none of these. With None, they may not."""
        self._facts = facts

    def would_put_off(self, branch: Branch) -> bool:
        return self._facts is not None and len(branch.calls) >= LONG_CALLS

    def result(self, key: Hashable, version: object, calls: int, job: Callable[[], T]) -> T:
        if calls < LONG_CALLS:
            return job()
        if (known := self._results.get(key)) and known[0] in (version, _ANY_VERSION):
            return cast(T, known[1])
        if not self._may_try(key):
            return job()
        self._tries[key] = self._tries.get(key, 0) + 1
        raise Laborious(partial(self._run, key, version, job))

    def reading(self, key: Hashable, version: object, branch: Branch, job: Callable[[Branch], T]) -> T:
        """For a query, which may be as of any moment since it was asked. A live rollout is read in a copy."""
        calls = len(branch.calls)
        if calls >= LONG_CALLS and not branch.ended and key not in self._results and self._may_try(key):
            branch, version = copy_of(branch), _ANY_VERSION
        return self.result(key, version, calls, partial(job, branch))

    def _may_try(self, key: Hashable) -> bool:
        return self._facts is not None and not len(self._facts) and self._tries.get(key, 0) < _TRIES

    def _run(self, key: Hashable, version: object, job: Callable[[], object]) -> None:
        self._results[key] = version, job()


def copy_of(branch: Branch) -> Branch:
    calls = {id: call.__copy__() for id, call in branch.calls.items()}  # type: ignore[attr-defined]
    for call in calls.values():
        if call.claim:
            call.claim = copy(call.claim)
    tokens, lost = list(map(copy, branch.tokens)), dict(branch.lost)
    return dataclasses.replace(branch, calls=calls, tokens=tokens, lost=lost, index=None)
