"""The shards' rules for saving and loading, on the ledgers that simulated runs with faults leave behind."""

from collections import Counter
from random import Random

from msgspec import structs

from rollbook.core import commands, facts
from rollbook.core.call import Incarnation
from rollbook.core.commands import Scope
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state import summary, verdicts
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.storage import frames, transfer
from rollbook.sim import cluster
from rollbook.sim.run import simulate
from tests.core.story import Story

FROZEN = -1


def books_of(seed, monkeypatch):
    made, construct = [], cluster.Cluster.__init__
    with monkeypatch.context() as patch:
        patch.setattr(
            cluster.Cluster, "__init__", lambda self, world: made.append(self) or construct(self, world)
        )
        assert simulate(seed).failure is None
    for log in made[0].confirmed.values():
        book = Book()
        for frame in frames.split(bytes(log), 0) if log else ():
            for fact in frame.facts:
                book.apply(fact, frame.start)
        records = [locator.record for locator in book.disk_index.locators(None, 10**6)]
        book.lend({at: bytes(log[at.entry + frames.HEADER_SIZE :][: at.size]) for at in records})
        yield book


def ask(book, command):
    return Decision(book, 0).answer(command, Incarnation("h0/w0", 1))


def block_of(book, scope, block):
    page = ask(book, commands.ReadBlock(scope, block))
    while page.skip is not None:
        rest = ask(book, commands.ReadBlock(scope, block, page.skip))
        page = commands.BlockPage(page.items + rest.items, rest.skip)
    return page.items


def load(rollouts, epoch, rng):
    """In pieces, with late copies of earlier commands among them and after the seal."""
    story, sent = Story(), []
    for rollout in rollouts:
        for at in range(0, len(rollout.calls) or 1, 3):
            chunks = [b"tokens" for each in rollout.tokens for _ in each.chunks]
            piece = structs.replace(rollout, calls=rollout.calls[at : at + 3], chunks=chunks)
            sent.append(commands.Import(FROZEN, [piece], {call.id: bytes(call.size) for call in piece.calls}))
            story.ask(sent[-1])
            story.ask(rng.choice(sent))
    cut = story.ask(commands.Freeze(Scope(FROZEN, epoch)))
    for command in sent:
        story.ask(command)
    story.book.lend(story.records)
    return story.book, cut


def restored(book, rollout, timeline, epoch):
    branch = (saved := book.branch_in(rollout, Scope(timeline, epoch))).restored(epoch)
    if branch.deleted_in:
        return branch.ended.ending, branch.deleted_in
    unsaved = {"arrived_in": 0, "trail": ()}  # An archive keeps the call, and not what befell it on the way.
    calls = [structs.replace(c, stored=c.stored[1:], **unsaved) for c in branch.calls.values()]
    ended = branch.ended
    if ended and timeline > 0:  # An archive adds where the ending was.
        ended = structs.replace(ended, former=facts.FormerPlace(book.numbering(timeline), branch.place))
    return ended, calls, branch.unkept, branch.lost, verdicts.judge(saved, epoch)


def test_incremental_saves_load_as_the_checkpoints_that_they_came_from(monkeypatch):
    monkeypatch.setattr(summary, "BLOCK_ROLLOUTS", 2)
    monkeypatch.setattr(transfer, "_PAGE_CALLS", 5)
    seen = Counter()
    for seed in range(40):
        for book in books_of(seed, monkeypatch):
            for number, timeline in book.summary.timelines.items():
                since, blocks = 0, {}
                for epoch in sorted(timeline.seals):
                    scope = Scope(number, epoch)
                    for block, changed in ask(book, commands.ListBlocks(scope, since)).changed.items():
                        if changed or not since:
                            blocks[block] = block_of(book, scope, block)
                        seen["kept blocks"] += not changed
                    since, saved = epoch, [rollout for block in blocks.values() for rollout in block]
                    other, cut = load(saved, epoch, Random(seed))
                    assert cut.tally == timeline.tally(epoch)
                    endings = sorted(
                        (b.place, b.ended)
                        for id in other.starting_with(b"")
                        if (b := other.branch(id, FROZEN)).ended_by(epoch)
                    )
                    assert endings == list(
                        enumerate((each.ended for each in saved if each.ended and not each.deleted_in), 1)
                    )
                    for id in book.starting_with(b""):
                        assert restored(other, id, FROZEN, epoch) == restored(book, id, number, epoch), seed
                    seen.update(held=cut.tally.held, endings=len(endings), later_timelines=number > 1)
    assert len(+seen) == 4, seen


def test_a_loaded_history_counts_as_discarded_only_once_it_has_been_restored(monkeypatch):
    books = (book for seed in range(40) for book in books_of(seed, monkeypatch))
    book = next(
        book
        for book in books
        if (first := book.summary.timelines[1]).seals and first.tally(max(first.seals)).rows
    )
    epoch = max(book.summary.timelines[1].seals)
    other, cut = load(block_of(book, Scope(1, epoch), 0), epoch, Random(0))
    assert cut.tally.rows
    assert not any(other.discarded(id) for id in other.starting_with(b""))
    other.apply(facts.Restored(2, epoch + 1, FROZEN, epoch), 0)
    other.apply(facts.Restored(3, epoch + 2, 1, 0), 0)
    discarded = {call.id for id in other.starting_with(b"") for call in other.discarded(id)}
    assert len(discarded) == cut.tally.rows + cut.unconfirmed
