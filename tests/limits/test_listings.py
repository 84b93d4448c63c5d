"""Reading one long rollout takes memory in proportion to what is stored of it."""

import json
import random
import tracemalloc
from base64 import b64decode
from functools import partial

import pytest

from rollbook import Rollbook
from rollbook.client import export
from rollbook.core.commands import Row
from rollbook.core.limits import MIB
from rollbook.core.lineage import Link
from rollbook.server.control_api import pasts
from rollbook.server.control_api.forms import rows_json
from rollbook.wire import rows
from rollbook.wire.engine_extras import Experts
from tests.wire.samples import generation


class Tree:
    """One rollout. A token's routed experts are its own lowest byte."""

    def __init__(self):
        self.listed, self.tokens, self.bases, self.reread = {}, {None: []}, {None: None}, 0

    def add(self, parent, new, dropped=0):
        before, id = self.tokens[parent], f"c{len(self.listed)}"
        prompt = before[: len(before) - dropped] + new
        self.tokens[id] = tokens = [*prompt, 4, 5]
        experts = Experts("uint8", (len(tokens) - 1, 1), bytes(token % 256 for token in tokens[:-1]))
        made = generation(prompt=prompt)._replace(experts=experts)
        self.bases[id], data = rows.pack(b"{}", b"{}", made, self.bases[parent])
        link = Link("verified", parent) if parent else Link("root")
        self.listed[id] = Row(id, "r", 1, "w", "delivered", "", link, False, None, data)
        return id

    async def calls(self):
        yield list(self.listed.values())

    async def rows(self, scope, wanted):
        for _, step in wanted:
            self.reread += 1
            yield self.listed[step.id].data

    async def lines(self):
        include = {"tokens", "routed_experts"}
        async for page in rows_json(self.calls(), partial(self.rows, None), include, (), {}, with_kind=False):
            for line in page:
                yield line


async def test_a_listing_of_a_long_rollout_takes_little_memory():
    tree = Tree()
    last = tree.add(None, [7] * 10_000)
    for turn in range(200):
        last = tree.add(last, [turn])
    tracemalloc.start()
    try:
        lengths = [len(line["prompt_token_ids"]) async for line in tree.lines()]
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert (lengths, tree.reread) == (list(range(10_000, 10_601, 3)), 0)
    assert peak < 4 * MIB


@pytest.mark.parametrize("kept", [1, 1000, MIB])
async def test_what_was_dropped_is_read_again(monkeypatch, kept):
    monkeypatch.setattr(pasts, "KEPT_BYTES", kept)
    tree, chance = Tree(), random.Random(1)
    for _ in range(100):
        new = chance.sample(range(10, 9999), chance.randrange(20, 40))
        tree.add(chance.choice(list(tree.tokens)), new, chance.choice([0, 0, 1, 3, 19]))
    lines = [line async for line in tree.lines()]
    assert [line["prompt_token_ids"] + line["token_ids"] for line in lines] == [*tree.tokens.values()][1:]
    for line in lines:
        tokens, experts = tree.tokens[line["id"]][:-1], line["routed_experts"]
        assert b64decode(experts["data"]) == bytes(token % 256 for token in tokens)
        assert experts["shape"] == (len(tokens), 1)
    assert bool(tree.reread) == (kept < MIB)


def test_a_looping_rollouts_samples_share_what_is_left_out(start_scene):
    with start_scene(hosts=1, workers=1) as scene:
        loop, plain = scene.agents(2)
        for agent, questions, repeats in (loop, 60, 2), (plain, 2, 1):
            for number in range(questions):
                agent.messages = [{"role": "user", "content": f"Question {number}"}]
                agent.ack([agent.delivered().id for _ in range(repeats)][-1])
            agent.tell("finish", metadata={"questions": questions}).ok()
        book = Rollbook(scene.cluster.workers, scene.cluster.token)
        followed = [sample for ended in book.follow(wait=False) for sample in ended.samples]
        asked = book.samples(loop.rollout) + book.samples(plain.rollout)
        for samples in followed, asked, list(book.all_samples()):
            many, few = ([s for s in samples if s.rollout == agent.rollout] for agent in (loop, plain))
            assert [(len(s.left_out), s.metadata) for s in many] == [(60, {"questions": 60})] * 60
            assert len({id(sample.left_out) for sample in many}) == 1
            assert [sample.metadata.pop("questions") for sample in few] == [2, 2]
        assert [len(json.loads(row["left_out"])) for row in export.sample_rows(asked)] == [60] * 60 + [0, 0]
        *lines, _ = scene.cluster.get(f"/v1/rollouts/{loop.rollout}/samples").body.splitlines()
        assert [len(json.loads(line)["left_out"]) for line in lines] == [60] * 60
