"""Answering the late calls of a long rollout that has ended, without reading it again.

Once offloaded, it has no open call, so nothing but its ending decides these answers.
"""

from collections.abc import Callable

from rollbook.core import commands
from rollbook.core.commands import Answer, Command
from rollbook.core.shard.state.lookup import Lookup

_ANSWERED = (
    commands.Arrive,
    commands.Settle,
    commands.ReadAncestry,
    commands.ReadLatestRows,
    commands.ListReplies,
)


def answer(book: Lookup, command: Command, otherwise: Callable[[Command], Answer]) -> Answer:
    if not isinstance(command, commands.Batch):
        return _of(book, command) or otherwise(command)
    known = [_of(book, each) for each in command.commands]
    rest = [each for each, found in zip(command.commands, known, strict=True) if not found]
    if len(rest) == len(known):
        return otherwise(command)
    others = otherwise(commands.Batch(rest))
    assert isinstance(others, commands.Answers)
    left = iter(others.answers)
    return commands.Answers([found or next(left) for found in known])


def _of(book: Lookup, command: Command) -> Answer | None:
    if not isinstance(command, _ANSWERED) or command.rollout in book.rollouts:
        return None
    if not (ending := book.long_ago_ended(command.rollout)):
        return None
    if isinstance(command, commands.Settle):
        return commands.Done()
    return commands.rollout_ended(ending)
