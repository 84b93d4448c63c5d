"""A fork's two steps in the shards: the parent's says what the history is, and a child's stores its copy."""

from functools import partial

from msgspec.structs import replace

from rollbook.core import commands, facts, limits
from rollbook.core.call import DELIVERED, Call
from rollbook.core.cluster.run import Run
from rollbook.core.commands import Answer, Step
from rollbook.core.engine_queues import EngineQueue
from rollbook.core.lineage import STEP_BYTES, step
from rollbook.core.models import name_of
from rollbook.core.prefix import ForkedFrom, Prefix
from rollbook.core.shard import retiring, starts
from rollbook.core.shard.state import tombstones
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.entry import Entry


def find_history(book: Book, query: commands.FindHistory) -> Answer:
    branch = book.branch(query.rollout)
    call = None if branch.deleted_in else branch.calls.get(query.call)
    if call and call.state is DELIVERED:
        engine_queue = (
            known.engine_queues.get(name_of(call.source)) if (known := book.find(query.rollout)) else None
        )
        return book.read_from(query.rollout, branch, partial(_history, query, engine_queue))
    return commands.Wait() if call and call.sending else commands.NO_SOURCE


def _history(
    query: commands.FindHistory, engine_queue: EngineQueue | None, branch: Branch
) -> commands.History:
    line = [last := branch.calls[query.call]]
    while id := line[-1].parent.id:
        line.append(branch.calls[id])
    line.reverse()
    quoted = (
        call.steps + step("assistant", call.history_digest.chain) for call in line[:-1] if call.history_digest
    )
    steps = last.steps and b"".join([*quoted, last.steps])[-limits.EXPLAINED_STEPS * STEP_BYTES :]
    assert last.history_digest
    origin, root = ForkedFrom(query.rollout, query.call), last.parent.link == "root"
    history_digest = replace(last.history_digest, earlier=_replies_in(branch, line))
    return commands.History(
        Prefix(origin, root, steps, history_digest, last.basis, last.source),
        branch.settings,
        [Step(call.id, call.parent, call.state.fate, size=call.stored.size) for call in line if call.stored],
        engine_queue,
    )


def _replies_in(branch: Branch, line: list[Call]) -> bytes:
    """For `HistoryDigest.earlier`.

    A line that starts at no root can have any of the rollout's replies before it.
    """
    calls = line if line[0].parent.link == "root" else [*branch.calls.values()]
    inherited = [call.history_digest.earlier for call in calls if call.forked_from and call.history_digest]
    if not all(inherited):
        return b""  # Its own fork did not keep them.
    return tombstones.packed(tombstones.echoes_of(calls) | tombstones.echoes_in(b"".join(inherited)))


def fork(entry: Entry, command: commands.Fork, run: Run) -> Answer:
    """A prepare asks every shard, so no fork comes between its answer and its commit."""
    if run.is_paused:
        return commands.IN_PAUSE
    id, branch = command.rollout, entry.book.branch(command.rollout)
    if branch.forked_from == command.origin and not branch.deleted_in:
        return commands.ForkOutcome("forked")
    if branch.live or branch.ended or retiring.is_closed(entry.book, id):
        return commands.ForkOutcome("taken")
    if not command.prefix:
        return commands.ForkOutcome("no_source")
    epoch = starts.begin(entry, id, command.settings, run)
    entry.add(facts.Forked(id, epoch, command.prefix, entry.attach(command.row)))
    if command.engine_queue:
        entry.add(facts.Placed(id, name_of(command.prefix.source), command.engine_queue))
    return commands.ForkOutcome("forked")
