"""A generation's way to the tokens that its call's shard keeps."""

from rollbook.core import commands
from rollbook.core.errors import ApiError
from rollbook.core.worker.gate import Gate
from rollbook.protocol.workers.shard_client import LedgerUnavailable, ShardClient


class LedgerSaves:
    """Saved tokens only spare work, so a ledger that fails here fails no call."""

    __slots__ = "_attempt", "_gate", "_ledger", "_rollout", "_timeline"

    def __init__(self, ledger: ShardClient, gate: Gate, timeline: int, rollout: str, attempt: str) -> None:
        self._ledger, self._gate = ledger, gate
        self._timeline, self._rollout, self._attempt = timeline, rollout, attempt

    async def take_up(self) -> list[bytes]:
        try:
            answer = await self._ask(commands.TakeUpTokens(self._rollout, self._attempt))
        except ApiError:
            return []
        assert isinstance(answer, commands.Chunks)
        return answer.data

    async def save(self, draw: int, index: int, data: bytes) -> bool:
        command = commands.SaveTokens(self._rollout, self._attempt, self._gate.open_epoch, draw, index, data)
        while True:
            try:
                await self._ask(command)
                return True
            except ApiError as error:
                if type(error) is not LedgerUnavailable:
                    return False

    async def _ask(self, command: commands.Command) -> commands.Answer:
        return await self._ledger.ask(self._ledger.shard_of(self._rollout), command, self._timeline)
