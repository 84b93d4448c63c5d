"""Answering a commit before its decision, which one silent client can keep waiting for seconds.

The commit itself is unchanged, and runs to its end. See journal/going-on.md.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from hashlib import blake2b

from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.control.metadata import metadata_digest
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.protocol.waiting import now, running_loop
from rollbook.protocol.workers.session import Session

logger = logging.getLogger(__name__)

GoOn = Callable[[Checkpoint], None]
"""A commit gives it the open attempt, once all that the trainer does belongs to the next checkpoint."""


class PromisedOtherwise(Exception):
    """A commit with other contents has been answered early, so this one may only wait for that."""


async def contents_of(commit: Checkpoint, without: Sequence[str]) -> bytes:
    return blake2b(
        await metadata_digest(commit) + repr(sorted(set(without))).encode(), digest_size=16
    ).digest()


def require_as_promised(run: Run, epoch: int, contents: bytes) -> None:
    if run.promised_in(epoch) not in (b"", contents):
        raise PromisedOtherwise


async def promised_outcome(view: View, attempt: Checkpoint) -> Checkpoint:
    if not await view.changed.until(lambda: not view.run.attempt_in(attempt.epoch), timing.COMMIT):
        what = "A commit with other `metadata` or `without` is undecided. Repeat that one, or abort."
        raise ApiError(503, "committing", what)
    return (await view.read(attempt.name)).latest(attempt.name)


async def without_waiting(session: Session, commit: Callable[[GoOn], Awaitable[Checkpoint]]) -> Checkpoint:
    """The open attempt as soon as the trainer may go on, or whatever the commit gives before that."""
    answer: asyncio.Future[Checkpoint] = running_loop().create_future()

    def go_on(checkpoint: Checkpoint) -> None:
        if not answer.done():
            answer.set_result(checkpoint)

    async def outlast_outage() -> Checkpoint:
        """A trainer that has gone on may not repeat its request before the workers give up."""
        deadline = now() + timing.COMMIT
        while True:
            try:
                return await commit(go_on)
            except ControlUnavailable:
                if not answer.done() or now() > deadline:
                    raise

    async def see_through() -> None:
        try:
            go_on(await outlast_outage())
        except Exception as error:
            if not answer.done():
                answer.set_exception(error)
            else:  # A repeat of the request meets the same, or else finishes the commit.
                logger.warning("A commit that nobody waited for has failed: %s", error)

    session.left_running = session.crew.spawn(see_through())
    return await answer


async def after_any_left_running(session: Session) -> None:
    """For a repeat, which would otherwise double that commit's rounds."""
    if session.left_running and not session.left_running.done():
        await asyncio.wait([session.left_running])
