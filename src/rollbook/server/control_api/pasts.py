"""The tokens and routed experts that a listed call shares with its ancestors."""

from collections.abc import AsyncIterator, Callable, Sequence

from cachetools import LRUCache

from rollbook.core.commands import Row, Step
from rollbook.core.limits import MIB
from rollbook.core.worker.samples import TOKEN_BYTES
from rollbook.wire import rows
from rollbook.wire.engine_extras import Experts

KEPT_BYTES = 128 * MIB
Reread = Callable[[Sequence[tuple[str, Step]]], AsyncIterator[bytes]]
"""Gives the stored rows of these (rollout, call) pairs."""


class Past:
    """Any call of a rollout may yet have a child. So what each adds to its parent is kept, or read again."""

    def __init__(self, rollout: str, reread: Reread, *, tokens: bool, experts: bool) -> None:
        self.rollout = rollout
        self._reread = reread
        self._tokens, self._experts = tokens, experts
        self._calls: dict[str, tuple[Step, int, int]] = {}
        """With how many tokens, and rows of experts, each takes from its parent."""
        self._kept = LRUCache[str, rows.Addition](KEPT_BYTES, _size)

    def addition(self, data: bytes) -> rows.Addition:
        own = rows.addition_of(data)
        own = own if self._tokens else own._replace(shared=0, tokens=b"")
        return own if self._experts else own._replace(shared_experts=0, experts=None)

    def add(self, step: Step, own: rows.Addition) -> None:
        self._calls[step.id] = step, own.shared, own.shared_experts
        self._keep(step.id, own)

    async def unless_known(self, step: Step) -> bytes | None:
        """Its stored row, if it has not been added."""
        if step.id in self._calls:
            return None
        return b"".join([data async for data in self._reread([(self.rollout, step)])])

    def _keep(self, call: str, own: rows.Addition) -> None:
        if _size(own) <= self._kept.maxsize:
            self._kept[call] = own

    async def inherited(self, row: Row, own: rows.Addition) -> tuple[bytes, Experts | None]:
        """What it takes from its parent. That falls short if an ancestor could not be read."""
        tokens, experts, at = own.shared, own.shared_experts, row.parent.id
        givers: list[tuple[Step, int, int]] = []
        while (tokens or experts) and at in self._calls:
            step, shared, shared_experts = self._calls[at]
            if shared < tokens or shared_experts < experts:
                givers.append((step, max(tokens - shared, 0), max(experts - shared_experts, 0)))
            tokens, experts, at = min(tokens, shared), min(experts, shared_experts), step.parent.id
        givers.reverse()
        known = {step.id: self._kept[step.id] for step, _, _ in givers if step.id in self._kept}
        missing = self._reread([(self.rollout, step) for step, _, _ in givers if step.id not in known])
        ids, routed = list[bytes](), list[Experts]()
        for step, tokens, experts in givers:
            if not (given := known.get(step.id)):
                self._keep(step.id, given := self.addition(await anext(missing)))
            ids.append(given.tokens[: tokens * TOKEN_BYTES])
            if experts and given.experts:
                routed.append(given.experts.rows(0, min(experts, given.experts.shape[0])))
        return b"".join(ids), _joined(routed) if routed else None


def _joined(parts: list[Experts]) -> Experts:
    shape = (sum(each.shape[0] for each in parts), *parts[0].shape[1:])
    return Experts(parts[0].dtype, shape, b"".join(each.data for each in parts))


def _size(own: rows.Addition) -> int:
    return len(own.tokens) + (len(own.experts.data) if own.experts else 0)
