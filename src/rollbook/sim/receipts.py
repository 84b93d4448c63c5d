"""An agent's receipts. Each rides on its next request, or goes by itself if none comes soon."""

from contextlib import suppress

from rollbook.core.errors import ApiError
from rollbook.core.request import Receipt
from rollbook.protocol.control import records
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import NEVER, Exchange, Word
from rollbook.sim.loop import Loop
from rollbook.sim.oracle import limits
from rollbook.sim.world import World

_SURELY_IN_TIME_S = limits.RECEIPT_S / limits.CLOCK_RATIO
"""No worker that stays in the roster stops waiting for a receipt sooner."""


class Outbox:
    def __init__(self, world: World, cluster: Cluster, rollout: str, process: Loop) -> None:
        self._world, self._cluster, self._rollout, self._process = world, cluster, rollout, process
        self._prompt = "by_receipt" in world.habits
        self._on = self._prompt or world.tends("receipts", 0.7)
        self._awaited: dict[str, Exchange] = {}
        self._waiting: list[Receipt] = []

    def take(self) -> tuple[Receipt, ...]:
        taken, self._waiting = tuple(self._waiting), []
        return taken

    def note(self, over: Exchange) -> None:
        """A request that got no reply may not have brought its receipts to the ledger."""
        if self._on:
            self._waiting += (
                [Receipt(over.timeline, over.call, over.told_life)] if over.read else over.receipts
            )
            if over.read and over.by_receipt:
                self._awaited[over.call] = over
            elif over.by_receipt and over.taken_at < NEVER:
                self._waiting.append(Receipt(over.timeline, over.call, over.told_life, read=False))
            wait_s = self._world.about(0.01 if self._prompt else 2 * self._world.shape.think_s)
            self._process.call_later(wait_s, self.flush)

    def flush(self) -> None:
        """Once, and perhaps so slowly that a checkpoint, an ending or a restore comes first."""
        world = self._world
        for receipt in self.take():
            world.note("client", "sends a receipt for %s", receipt.call)
            word = Word(
                "receipt", self._rollout, receipt.call, receipt.timeline, world.now, life=receipt.life
            )
            if receipt.read:
                world.history.receipts.append(word)
            delay_s = world.about(world.shape.generate_s) if world.chance(0.3) else world.latency()
            world.scheduler.after(delay_s, self._arrive, receipt, word)

    def _arrive(self, receipt: Receipt, word: Word) -> None:
        async def tell(worker: Worker) -> None:
            with suppress(ApiError):
                shards = Shards(await worker.enrolled())
                await records.give_receipts(shards, word.rollout, (receipt,))
                if shards.timeline == receipt.timeline:
                    word.answered_at = self._world.now
                    if sent:
                        sent.receipted_at = self._world.now
                    if sent and self._world.now < sent.written_at + _SURELY_IN_TIME_S:
                        sent.seen = "taken"

        sent = self._awaited.pop(receipt.call, None) if receipt.read else None
        same = sent and self._world.chance(0.7)
        self._cluster.run_on(sent.worker if sent and same else self._cluster.pick_worker(), tell)
