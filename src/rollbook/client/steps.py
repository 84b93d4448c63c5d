"""The requests that a checkpoint's `with` block makes of the client that began it."""

from collections.abc import Iterable, Mapping
from contextlib import AbstractAsyncContextManager
from typing import Any, Literal, Protocol

from rollbook.client.launched import Launched
from rollbook.client.records import Checkpoint, Hold, UncutRollout
from rollbook.client.unanswered import Unanswered

OnDoubt = Literal["refuse", "cancel", "keep"]
When = Literal["now", "in_call"]


class CheckpointSteps(Protocol):
    """`AsyncRollbook` describes each."""

    _unanswered: Unanswered
    _launched: Launched
    _unentered: list[str]

    def _kept_open(self) -> AbstractAsyncContextManager["CheckpointSteps"]: ...

    async def _shards(self) -> int: ...

    def _relayed(self) -> AbstractAsyncContextManager["CheckpointSteps"]: ...

    async def prepare(
        self,
        name: str,
        *,
        drain_s: float,
        pause_limit_s: float,
        on_doubt: OnDoubt,
        generate_ahead: bool,
        only_each: bool,
    ) -> Checkpoint: ...

    async def reopen(
        self, name: str, rollouts: Iterable[str], *, epoch: int, admit: bool, wait: bool = ...
    ) -> list[str] | None: ...

    async def open(self, name: str, *, limit_s: float, hold_limit_s: float | None) -> Checkpoint: ...

    async def hold(
        self,
        name: str,
        rollouts: Iterable[str],
        *,
        epoch: int,
        on_doubt: OnDoubt = ...,
        when: When = ...,
        wait_s: float | None = ...,
        wait: bool = ...,
    ) -> list[Hold]: ...

    async def release(self, name: str, holds: Iterable[Hold], *, epoch: int, ok: bool) -> list[Hold]: ...

    async def uncut(self, name: str, *, epoch: int) -> list[UncutRollout]: ...

    async def commit(
        self,
        name: str,
        *,
        epoch: int,
        metadata: Any,
        without: Iterable[str],
        snapshots: Mapping[str, str | None] = ...,
        on_doubt: OnDoubt | None = ...,
        wait_saved: bool,
        wait: bool,
    ) -> Checkpoint: ...

    async def abort(self, name: str, *, epoch: int) -> Checkpoint: ...


def distinct(names: Iterable[str]) -> list[str]:
    if isinstance(names, str):  # Its letters may be names too.
        raise TypeError(f"Give a list of names, such as [{names!r}].")
    return list(dict.fromkeys(names))
