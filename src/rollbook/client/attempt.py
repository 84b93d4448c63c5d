"""The `with` block of a checkpoint. It commits if the block ends well, and aborts if it raises."""

from types import TracebackType
from typing import TYPE_CHECKING, Any, Self

import msgspec

from rollbook.client.errors import CheckpointRefused, RequestRejected, RollbookError
from rollbook.client.records import Checkpoint

if TYPE_CHECKING:
    from rollbook.client.asynchronous import AsyncRollbook


class Attempt:
    """One try at a checkpoint, as a `with` block sees it."""

    prepared: Checkpoint
    """What `prepare` answered."""
    committed: Checkpoint
    """What `commit` answered. It is set once the block has ended well."""

    def __init__(self, book: "AsyncRollbook", name: str, metadata: Any, options: dict[str, Any]) -> None:
        self.name = name
        self.metadata = metadata
        """Any JSON, such as snapshot ids. Its value at the end of the block is stored with the checkpoint."""
        self.without: list[str] = []
        """The rollouts that have no snapshot, as of the end of the block. A restore cancels them."""
        self._book = book
        self._options = options

    async def __aenter__(self) -> Self:
        self.prepared = await self._begin()
        return self

    async def _begin(self) -> Checkpoint:
        return await self._book.prepare(self.name, **self._options)

    async def _commit(self, metadata: msgspec.Raw) -> Checkpoint:
        epoch = self.prepared.epoch
        return await self._book.commit(self.name, epoch=epoch, metadata=metadata, without=self.without)

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if error is not None:
            await self._abort_for(error)
            return
        try:
            metadata = msgspec.Raw(msgspec.json.encode(self.metadata))
        except Exception as unencodable:
            unencodable.add_note("A checkpoint's metadata must be JSON.")
            await self._abort_for(unencodable)
            raise
        try:
            self.committed = await self._commit(metadata)
        except (TypeError, RequestRejected) as rejection:  # Or the run would stay paused until the limit.
            await self._abort_for(rejection)
            raise
        except CheckpointRefused as refusal:
            if refusal.reason == "uncut":  # The roll is still open, and nothing is left to finish it.
                refusal.add_note("The block had ended, so the checkpoint has now been aborted.")
                await self._abort_for(refusal)
            raise

    async def _abort_for(self, error: BaseException) -> None:
        """The trainer's own error is the one to raise, so trouble with the abort becomes a note on it."""
        try:
            await self._book.abort(self.name, epoch=self.prepared.epoch)
        except RollbookError as failure:
            error.add_note(f"Aborting failed too, but no checkpoint outlasts its limit. {failure}")
