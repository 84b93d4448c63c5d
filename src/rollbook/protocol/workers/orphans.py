"""The generations that a worker keeps for calls which a snapshot, a balancer, a retry or a slow ledger ended.

Each goes to the first call that asks for it, and to no other. That call may itself be abandoned while it
waits, and then its wait is an orphan too, so a generation lasts through any number of snapshots.
"""

import asyncio
import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field

from rollbook.core import commands
from rollbook.core.commands import Draft, Interruption
from rollbook.core.errors import ApiError, Elsewhere, WorkerStarved
from rollbook.core.request import CallRequest
from rollbook.core.shard.adoption import LEFT, may_be_cut
from rollbook.core.worker.gate import Gate
from rollbook.protocol import timing
from rollbook.protocol.messages import Adopt, Generated, Gone, Reply, Unfinished
from rollbook.protocol.ports import Caller
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Signal, now
from rollbook.protocol.workers.adoption import Adoption
from rollbook.protocol.workers.hold import Hold
from rollbook.protocol.workers.shard_client import ShardClient

_CAUSES = (*LEFT, commands.ABANDONED.code, commands.DISPLACED.code)
"""The third may be the trainer's doing, which the shard then says."""


@dataclass(slots=True)
class _Orphan:
    draft: asyncio.Future[Draft | None]
    """None if the generation failed. Cancelling this stops it."""
    release: Callable[[bool], None]
    expires: float
    """Infinite until the pause ends."""
    wanted: bool = False
    """The shard has said that a retry may have it."""
    adopter: str | None = None
    delayed_in: str | None = None
    """Its rollout, while it is `unannounced`."""
    changed: Signal = field(default_factory=Signal)

    def expire_in(self, seconds: float) -> None:
        self.expires = now() + seconds
        self.changed.fire()


class Orphans:
    def __init__(self, process: Process, gate: Gate, ledger: ShardClient) -> None:
        self._process, self._gate, self._ledger = process, gate, ledger
        self.crew = process.crew
        self._kept: dict[str, _Orphan] = {}
        self.unannounced: dict[str, dict[str, _Orphan]] = {}
        """By rollout and call, those that a slow ledger has left and has yet to hear of."""
        self._checkpoint = math.inf
        """The epoch of the pause or the roll that is under way."""
        self._reopened_at = -math.inf

    def __len__(self) -> int:
        return len(self._kept)

    def __iter__(self) -> Iterator[str]:
        return iter(self._kept)

    @property
    def after_pause(self) -> bool:
        """A client may take a while to find that its connection has gone, and so may this worker."""
        return self._gate.closed or now() < self._reopened_at + timing.ADOPTION

    def observe(self) -> None:
        """A new epoch ends the pause, or whatever holds were left."""
        gate = self._gate
        if gate.epoch > self._checkpoint:
            self._reopened_at = now()
            for orphan in self._kept.values():
                if orphan.expires == math.inf and not orphan.delayed_in:
                    orphan.expire_in(timing.ADOPTION)
        self._checkpoint = gate.epoch if gate.closed or gate.rolling else math.inf

    def interruption(self, error: ApiError, request: CallRequest, arrived: float) -> Interruption | None:
        """What may have made a call end so, with nothing sent. Only the shard knows whom a roll holds."""
        is_late = error.code == "ledger_unavailable" or isinstance(error, WorkerStarved)
        if is_late and not isinstance(error, Elsewhere):
            return "delay"
        if error.code not in _CAUSES:
            return None
        if self._gate.closed or (self.after_pause and arrived <= self._reopened_at):
            return "pause"
        if may_be_cut(request):
            return "cut"
        # As in a roll, it is the shard that knows whether the retry may have been another client's.
        return "roll" if self._gate.rolling or error.code == commands.DISPLACED.code else None

    def keep(self, call: str, draft: asyncio.Future[Draft | None], caller: Caller, *, from_now: bool) -> None:
        """Unless `from_now`, a pause has ended the call, and the wait counts from the reopening."""
        since = (
            math.inf if self._gate.closed else now() if self._gate.rolling or from_now else self._reopened_at
        )
        orphan = self._kept[call] = _Orphan(draft, caller.outlast(), since + timing.ADOPTION)
        draft.add_done_callback(lambda _: orphan.changed.fire())
        self.crew.spawn(self._expire(call, orphan))

    def keep_delayed(self, call: str, rollout: str) -> None:
        """After `keep`. No retry can have it until the shard has heard of it, however long that takes."""
        orphan = self.unannounced.setdefault(rollout, {})[call] = self._kept[call]
        orphan.expires, orphan.delayed_in = math.inf, rollout

    async def announced(self, rollout: str) -> None:
        """A retry that overtook the outcome would take the call for an open one, and generate afresh."""
        while orphans := self.unannounced.get(rollout):
            await next(iter(orphans.values())).changed.wait()

    async def asked_for(self, call: str) -> None:
        """For that call's own generation, which is cancelled if no adopter comes."""
        if orphan := self._kept.get(call):
            await orphan.changed.until(lambda: orphan.adopter)

    def _note_announced(self, call: str, orphan: _Orphan) -> None:
        if rollout := orphan.delayed_in:
            del self.unannounced[rollout][call]
            if not self.unannounced[rollout]:
                del self.unannounced[rollout]
            orphan.delayed_in = None
            orphan.expire_in(2 * timing.PROMISED)  # An overload may refuse the first retries.

    def settled(self, outcome: commands.Settle, answer: commands.Answer, timeline: int) -> None:
        """Act on the shard's answer to the abandoned call's outcome."""
        if not isinstance(answer, commands.Keep):
            self.drop(outcome.attempt)
        elif orphan := self._kept.get(outcome.attempt):
            orphan.wanted = True
            self._note_announced(outcome.attempt, orphan)
            if answer.held and not orphan.adopter:
                self.crew.spawn(self._sit_out_hold(outcome, orphan, timeline))

    async def _sit_out_hold(self, outcome: commands.Settle, orphan: _Orphan, timeline: int) -> None:
        """Nobody tells this worker of the release, so it asks."""
        hold = Hold(self._ledger, timeline, outcome.rollout, "")
        while True:
            orphan.expire_in(timing.ADOPTION + timing.ADOPTION_POLL)
            await asyncio.sleep(timing.ADOPTION_POLL)
            if orphan.adopter or outcome.attempt not in self._kept:
                return
            with suppress(ApiError):
                if await hold.is_on():
                    continue
            return

    def adopt(self, orphan: commands.Orphan, call: str) -> Adoption:
        return Adoption(self._process, orphan, call)

    def drop(self, call: str) -> None:
        if orphan := self._kept.pop(call, None):
            self._note_announced(call, orphan)
            orphan.draft.cancel()
            unclaimed = orphan.wanted and not orphan.adopter
            orphan.draft.add_done_callback(
                lambda _: orphan.release(unclaimed)
            )  # Once the generation has stopped.
            orphan.changed.fire()

    def drop_all(self) -> None:
        for call in list(self._kept):
            self.drop(call)

    async def _expire(self, call: str, orphan: _Orphan) -> None:
        while call in self._kept and (left_s := orphan.expires - now()) > 0.001:
            await orphan.changed.wait(left_s if left_s < math.inf else None)
        self.drop(call)

    async def hand_over(self, asked: Adopt) -> Reply:
        orphan = self._kept.get(asked.call)
        if not orphan or orphan.adopter not in (None, asked.adopter):
            return Gone(self._process.view.run)
        # From here on it lasts for as long as its adopter goes on asking.
        orphan.adopter = asked.adopter
        orphan.expire_in(timing.ADOPTION + asked.transfer_s)
        if not await orphan.changed.until(orphan.draft.done, asked.wait_s):
            return Unfinished()
        if orphan.draft.cancelled() or not (draft := orphan.draft.result()):
            return Gone(self._process.view.run)
        transfer_s = len(draft.row) / timing.BYTES_PER_SECOND
        return Generated(draft) if transfer_s <= asked.transfer_s else Unfinished(transfer_s)
