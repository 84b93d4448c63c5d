"""Weights that are published during a roll are lost with its restore, and so are their labels."""

import asyncio
import json
from types import SimpleNamespace
from typing import NamedTuple

import pytest

from rollbook.core.weights import UNTOLD, Opening, first_version, standing
from rollbook.engines.servers.engine_http import Answer
from rollbook.engines.servers.probe import EngineProbe
from rollbook.protocol.workers.engine_monitor import EngineMonitor
from tests.archives.support import listing, loaded, rollbook, save
from tests.cluster.http_roll import Roll
from tests.engines.support import ENGINES, cut, labels, publish, running_scene, send_and_abort
from tests.sim.lookouts import in_virtual_time

FIVE, SIX, LOST = ("5", None), ("6", None), (None, "5")


def read(cluster, path):
    """Every view of one history must agree."""
    samples, rows = listing(cluster, f"{path}/samples"), listing(cluster, f"{path}/calls?include=tokens")
    firsts = [row["weight_versions"][0]["version"] for row in rows]
    assert [row["weight_version"] for row in listing(cluster, f"{path}/calls")] == firsts
    assert [span["weight_version"] for sample in samples for span in sample["spans"]] == firsts
    assert labels(samples) == labels(rows)
    return labels(rows)


@pytest.mark.parametrize(("engine", "by"), [("vllm", "trainer"), *((name, "engine") for name in ENGINES)])
def test_weights_that_a_restored_roll_lacks_lose_their_label(tmp_path, engine, by):
    with running_scene(tmp_path, engine) as scene:
        label = scene.upstream.label if by == "engine" else lambda version: publish(scene, version)
        agent, cluster = scene.agent(), scene.cluster
        label("4")
        agent.ack(agent.turn())
        label("5")
        roll = Roll(scene)
        agent.ack(agent.turn())
        label("6")
        agent.ack(agent.turn())
        cut(roll, agent)
        later = scene.checkpoint().take()
        kept = [("4", None), FIVE]
        assert read(cluster, "/v1") == [*kept, SIX]

        roll.restore().ok()
        label("6")  # The trainer has done that step again, and got other weights.
        agent.ack(agent.turn())
        assert read(cluster, "/v1") == [*kept, LOST, SIX]
        assert read(cluster, roll.path) == read(cluster, later.path) == [*kept, SIX]
        after = scene.checkpoint().take()

        later.restore().ok()  # That trainer has the first 6.
        assert read(cluster, "/v1") == [*kept, SIX]
        assert read(cluster, after.path) == [*kept, LOST, SIX]


def test_a_lost_label_stays_lost_in_an_archive_and_a_new_cluster(tmp_path):
    archive, out = tmp_path / "archive", tmp_path / "out.jsonl"
    (new := tmp_path / "new").mkdir()
    with running_scene(tmp_path, "vllm") as scene:
        agent = scene.agent(stub={"tokens": 10})
        scene.upstream.label("5")
        agent.ack(agent.turn())
        roll = Roll(scene)
        exchange = send_and_abort(agent, scene.upstream)
        scene.upstream.label("6")
        scene.upstream.resume()
        agent.take(exchange.answer())
        agent.ack(agent.turn())
        cut(roll, agent)
        roll.restore().ok()
        agent.ack(agent.turn())
        after = scene.checkpoint().take()
        save(after, archive).ok()
    expected = [FIVE, FIVE, LOST, LOST, SIX]
    rollbook("export", out, "--archive", archive)
    [line] = map(json.loads, out.read_text().splitlines())
    assert labels([{"weight_versions": json.loads(line["weight_versions"])}]) == expected
    with running_scene(new, "vllm") as scene:
        loaded(scene, after, archive).restore().ok()
        assert read(scene.cluster, "/v1") == expected


@pytest.mark.parametrize(
    ("opening", "first_set", "before", "after"),
    [
        (("5", ()), "5", [(None, "5")], [(None, "5")]),
        (("5", ()), "4", [("4", None), ("6", None)], [("4", None), (None, "4")]),
        (("5", ()), "5", [("5", None), (None, "6")], [("5", None), (None, "5")]),
        ((None, ("5",)), None, [("4", None), FIVE, SIX], [("4", None), FIVE, (None, "4")]),
        ((None, ("5",)), None, [("4", None), SIX], [(None, None), (None, None)]),
    ],
)
def test_a_reply_from_before_the_opening_is_never_said_to_be_newer(opening, first_set, before, after):
    ranges = [(version, at, at + 1, since) for at, (version, since) in enumerate(before)]
    label = Opening("roll", *opening).label(ranges, earlier=True, first_set=first_set) or before[0][0]
    assert [(each[0], each[3]) for each in standing(ranges, label, ["roll"])] == after
    assert first_version(label, ["roll"]) == after[0][0]
    assert standing(ranges, label, ["another"]) == ranges


@pytest.mark.parametrize("earlier", [False, True])
def test_weights_get_no_bound_if_a_server_did_not_say_at_the_opening_which_it_had(earlier):
    ranges = [("3", 0, 9, None)]
    label = Opening("roll", "5", ("", "5")).label(ranges, earlier=earlier, first_set="5")
    assert standing(ranges, label, {"roll"}) == [(None, 0, 9, None)]


class Asked(NamedTuple):
    """A server that gives this answer to every question, or with None gives none."""

    answer: bytes | None

    async def exchange(self, path, body, *, root):
        await asyncio.sleep(3600 * (self.answer is None))
        return Answer(200, {}, self.answer)


@pytest.mark.parametrize(
    "answers, versions",
    [([None], (UNTOLD,)), ([None, b'{"weight_version": "5"}'], (UNTOLD, "5")), ([None, b"{}"], ()), ([], ())],
)
@in_virtual_time
async def test_a_silent_server_may_have_any_version_unless_the_others_name_none(answers, versions):
    probes = {at: EngineProbe(Asked(each), token_in=False) for at, each in enumerate(answers)}
    lookout = SimpleNamespace(servers=SimpleNamespace(probes=lambda: probes))
    assert await EngineMonitor.weight_versions(lookout) == versions
