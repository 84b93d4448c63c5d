"""Random stories, whose checkpoints must read alike from the ledger, from an archive, and once loaded."""

import asyncio
import json
from collections import Counter
from functools import partial
from itertools import count
from random import Random

import msgspec
import pytest

from rollbook.archive import parts
from rollbook.archive.files import Archive, Manifest
from rollbook.archive.offline import Offline
from rollbook.core import commands
from rollbook.core.call import RESET, TAKEN, UNKNOWN, Stamp
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.request import CallRequest, Sender
from rollbook.core.shard.storage import branch_pool
from rollbook.server.control_api.forms import rows_json
from rollbook.server.control_api.sample_forms import SamplesQuery, sample_lines
from rollbook.wire.chat import ChatRequest
from rollbook.wire.engine_answer import Generation
from rollbook.wire.flattening import flatten
from rollbook.wire.rows import ids_text
from tests.core.lives import Shard

IDS, ROOTS = "abcdefgh", "ab"
"""The others mostly begin as children."""


def tokens_of(messages):
    return [token for each in messages for token in (*each["content"].encode(), 0)]


class Ledger(Shard):
    """Its rows are real ones, and it is read as a worker would."""

    flatten, restored_rolls = staticmethod(flatten), ()

    def read(self, query):
        if isinstance(page := self.ask(query), commands.CallPage):
            for row in page.items:
                row.stored, row.data = None, self.records[row.stored]
        return page

    async def pages(self, query):
        page = self.read(query)
        assert not page.cursor
        yield page.items

    async def rows(self, scope, wanted):
        for row in self.read(commands.ReadCalls(scope, [(id, step.id) for id, step in wanted])).items:
            yield row.data

    async def reading(self, scope):
        outlines, calls = map(
            self.pages, (commands.ListOutlines(scope), commands.ListCalls(scope, None, True))
        )
        return await reading(self, scope, outlines, calls)

    async def saved_readings(self, scope, location):
        """With no cluster, and from another shard that is sent the archive's contents twice."""

        class Client:
            async def ask(_, shard, query, timeline):
                return self.read(query)

            async def give_way(_, shard, size):
                pass

        moved = await parts.save_part(Client(), parts.SavePart(location, (), scope, 0, 0, None))
        checkpoint = Checkpoint("step", "committed", scope.epoch, scope.timeline)
        archive, manifest = Archive(location), Manifest(checkpoint, "c", 0.0, moved.parts)
        offline, successor, loaded = Offline(archive, manifest), Ledger(), manifest.loaded.scope
        for part in moved.parts:
            rollouts = await archive.rollouts(part)
            rows = await archive.rows(part, (call for each in rollouts for call in each.calls))
            successor.ask(command := commands.Import(loaded.timeline, rollouts, rows))
            logged = len(successor.facts)
            successor.ask(command)
            assert len(successor.facts) == logged
        assert successor.ask(commands.Freeze(loaded)).tally == self.seals[scope].tally
        return await reading(offline, None, offline.outlines(), offline.calls()), await successor.reading(
            loaded
        )


async def reading(source, scope, outlines, calls):
    """The samples and the rows, as the API gives them."""
    lists = (
        sample_lines(source, outlines, scope, SamplesQuery(), {}),
        rows_json(calls, partial(source.rows, scope), {"reply", "tokens"}, (), {}, with_kind=True),
    )
    found = [[json.loads(msgspec.json.encode(line)) async for page in one for line in page] for one in lists]
    return [sorted(lines, key=lambda line: line["rollout"]) for lines in found]


class Story:
    def __init__(self, random):
        self.ledger, self.random, self.numbers = Ledger(), random, count(1)
        self.histories, self.readings, self.base = {}, {}, None

    def play(self, steps):
        acts = [self.call] * 12 + [self.fork, self.roll_on] * 4 + [self.ack, self.upkeep, self.rewind] * 2
        for _ in range(steps):
            self.random.choice([*acts, self.pause, self.restore, self.end])(self.some_rollout())

    def some_rollout(self):
        live = self.ledger.decide(lambda entry: [id for id in IDS if entry.book.branch(id).live])
        return self.random.choice([*live, *ROOTS] if self.random.random() < 0.95 else IDS)

    def some_reply(self, id):
        """Mostly the latest. For a child, it may be the one that it was forked at."""
        calls = self.ledger.decide(lambda entry: entry.book.branch(id).calls)
        sent = [call.id for call in calls.values() if call.maybe_received]
        return self.random.choice(sent[-1:] * 2 * len(sent) + sent or [None])

    def life(self, id):
        return self.ledger.decide(lambda entry: entry.book.branch(id).life)

    def call(self, id, *, held=False):
        ledger, call = self.ledger, f"{next(self.numbers):09x}"
        asked = [*self.histories.get(self.some_reply(id), ()), {"role": "user", "content": f"Try {call}."}]
        request, sender = ChatRequest({"messages": asked}), Sender(ledger.run.timeline, self.life(id), "key")
        ledger.requests[call] = CallRequest(id, request.fingerprint, echoes=request.echoes, sender=sender)
        if not isinstance(told := ledger.arrive_again(call), commands.Generate):
            return
        reply = {"role": "assistant", "content": f"Reply {call}."}
        self.histories[call], ids = [*asked, reply], tokens_of([reply])
        completion = {"id": call, "choices": [{"message": reply}]}
        made = Generation(completion, ids_text(tokens_of(asked)), ids, [-1.0] * len(ids))
        draft = commands.Draft(
            request.history_digest(made), *request.row(json.dumps(completion).encode(), made, told.basis)
        )
        assert ledger.ask(commands.Record(id, call, draft, Stamp(ledger.run.epoch, held))) == commands.Done()
        ledger.settle(call, self.random.choice([TAKEN] * 8 + [RESET, UNKNOWN]))

    def fork(self, id):
        self.ledger.fork(id, self.some_reply(id) or "none", self.random.choice(IDS))

    def ack(self, id):
        self.ledger.declare(id, 0, ack=self.some_reply(id))

    def end(self, id):
        ledger = self.ledger
        ledger.declare(id, 0, ending=self.random.choice(("finished", "cancelled")), ack=self.some_reply(id))
        if self.random.random() < 0.5:
            ledger.ask(commands.Delete(id, ledger.run.epoch, ledger.run.epoch))

    def commit(self):
        scope = self.ledger.checkpoint()
        self.readings[scope] = asyncio.run(self.ledger.reading(scope))

    def pause(self, id):
        if not self.ledger.run.rolling:
            self.call(id, held=True)
            self.commit()

    def roll_on(self, _):
        ledger = self.ledger
        if not ledger.run.rolling:
            ledger.roll()
        elif uncut := ledger.uncut():
            assert ledger.release(ledger.hold(self.random.choice(uncut))) == "cut"
        else:
            self.commit()

    def rewind(self, id):
        if own := [at for at in self.readings if at == self.base or at.timeline == self.ledger.run.timeline]:
            self.ledger.rewind(self.random.choice(own), id, self.life(id))

    def restore(self, _):
        if self.readings:
            self.base = self.random.choice([*self.readings][-3:])
            self.ledger.restore(self.base)

    def upkeep(self, id):
        self.random.choice([self.ledger.offload, self.ledger.restart, self.ledger.take_over])()
        self.ledger.compact(id)


def check_against_the_model(story, samples, rows):
    for row in rows:
        assert row["prompt_token_ids"] + row["token_ids"] == tokens_of(story.histories[row["id"]])
    trained = [
        (each["rollout"], span["call"]) for each in samples for span in each["spans"] if span["trained"]
    ]
    assert Counter(trained) <= Counter((row["rollout"], row["id"]) for row in rows)
    for sample in samples:
        assert sample["token_ids"] == tokens_of(story.histories[sample["calls"][-1]])
        if origin := sample.get("forked_from"):
            prefix = tokens_of(story.histories[origin["call"]])
            assert sample["token_ids"][: len(prefix)] == prefix and not any(
                sample["loss_mask"][: len(prefix)]
            )
            assert sample["split"]["reason"] == "fork"


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_an_archive_gives_the_ledgers_samples_and_rows(first, tmp_path, monkeypatch):
    seen = Counter()
    for seed in range(first, first + 10):
        monkeypatch.setattr(branch_pool, "LONG_CALLS", 1 + seed % 2 * 1000)
        (story := Story(Random(seed))).play(200)
        for scope, (samples, rows) in story.readings.items():
            check_against_the_model(story, samples, rows)
            assert len(rows) == story.ledger.seals[scope].tally.rows
            assert asyncio.run(story.ledger.reading(scope)) == [samples, rows], seed
            for saved in asyncio.run(story.ledger.saved_readings(scope, str(tmp_path))):
                assert saved == [samples, rows], seed
            seen.update("child" if "forked_from" in each else "root" for each in samples)
    assert seen["child"] > 20 and seen["root"] > 20
