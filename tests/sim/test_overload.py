"""More rows than the keepers can take in must cost time, and nothing else."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.worker.gate import Gate
from rollbook.protocol import timing
from rollbook.protocol.keepers import log
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.workers import ledger, line
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.line import Line
from rollbook.sim.connection import Connection
from rollbook.sim.history import NEVER, Generated
from rollbook.sim.network import Network
from rollbook.sim.plants import Plant
from tests.sim.stage import perform

SCALE = 20
"""Every size is this many times smaller than in life, which keeps the checks quick."""
ROW_BYTES = 100_000 // SCALE
ROWS_PER_S = 50
"""What a keeper gets through. With three hosts, each is sent every row."""
SIZES = [
    (line, "SHARD_BYTES"),
    (line, "LARGE_BYTES"),
    (ledger, "LARGE_BYTES"),
    (log, "SENT_BYTES"),
    (timing, "BYTES_PER_SECOND"),
]
SHAPE = {"shards": 3, "workers": 2, "latency_s": 0.001, "sync_s": 0.002, "clock_skew": 0, "lag_s": 0}
SHAPE |= {"small_buffers": False, "churns": False}


@pytest.fixture(autouse=True)
def large_rows_and_slow_keepers(monkeypatch):
    """A keeper reads each connection in order, and the connections that have something share its time."""
    generate, deliver, unread = Connection.generate, Network._deliver, {}

    async def generate_large(self, call, basis):
        draft = await generate(self, call, basis)
        draft = replace(draft, row=draft.row + self._world.random.randbytes(ROW_BYTES))
        self._world.history.calls[call] = Generated(self.exchange, draft.mark, draft.row)
        return draft

    def deliver_slowly(self, source, peer, data, answer):
        now, connections = self._world.now, unread.setdefault((self, peer), {})
        others = sum(until > now for name, until in connections.items() if name != source.name)
        seconds = (1 + others) * len(data) / (ROW_BYTES * ROWS_PER_S)
        until = connections[source.name] = max(now, connections.get(source.name, 0)) + seconds
        self._scheduler.after(until - now, deliver, self, source, peer, data, answer)

    for module, name in SIZES:
        monkeypatch.setattr(module, name, getattr(module, name) // SCALE)
    monkeypatch.setattr(Connection, "generate", generate_large)
    monkeypatch.setattr(Network, "_deliver", deliver_slowly)


def crowd(stage, calls):
    return [stage.send(stage.workers[each % len(stage.workers)]) for each in range(calls)]


async def outcomes(connections):
    for connection in connections:
        await connection.over
    return Counter(connection.exchange.error for connection in connections)


def places(stage):
    store = stage.cluster.store
    return [(each.term, each.voters) for each in store.placements.values()], store.run.roster


async def a_crowd_is_served_at_the_keepers_pace(stage):
    before, began = places(stage), stage.world.now
    assert await outcomes(crowd(stage, 10 * ROWS_PER_S)) == {None: 10 * ROWS_PER_S}, "Calls failed."
    assert stage.world.now - began < 14  # The rows take 10 s, and the other messages about 2.
    assert places(stage) == before


async def a_checkpoint_holds_the_replies_that_are_in_line(stage):
    connections = crowd(stage, 12 * ROWS_PER_S)
    await asyncio.sleep(1)
    began = stage.world.now
    prepared = await stage.prepare(stage.workers[0], "c")
    assert stage.world.now - began < 3, "The prepare waited for the line."
    committed = await stage.requests.commit("c", prepared.epoch)
    assert committed.counts.delivered + committed.counts.held == len(connections), "Replies were left out."
    assert await outcomes(connections) == {None: len(connections)}


async def too_many_calls_are_refused_before_they_generate(stage):
    before, connections = places(stage), []
    for _ in range(25):
        connections += crowd(stage, 3 * ROWS_PER_S)
        await asyncio.sleep(1)
    ended = await outcomes(connections)
    assert ended.keys() == {None, "ledger_busy"} and ended[None] > 25 * ROWS_PER_S
    assert all(each.exchange.admitted_at == NEVER for each in connections if each.exchange.error), "Wasted."
    began = stage.world.now
    await stage.call(stage.workers[0])
    assert stage.world.now - began < 1
    assert places(stage) == before


async def a_leader_that_is_often_late_keeps_its_lead(stage):
    before = places(stage)
    for seconds in (0.3, 0.5, 1.4, 0.4, 1.4):
        thaw = stage.faults.freeze(keeper_name(stage.leader))
        await asyncio.sleep(seconds)
        thaw()
        await asyncio.sleep(0.3)
    assert places(stage) == before, "It was deposed."
    await asyncio.sleep(8 * timing.LATELY)
    leader = stage.leader
    stage.faults.freeze(keeper_name(leader))
    await asyncio.sleep(1.4)
    assert stage.leader != leader


SCRIPTS = {
    a_crowd_is_served_at_the_keepers_pace: (Plant(Line._fits, "<= SHARD_BYTES", "> 0"), "Calls failed"),
    a_checkpoint_holds_the_replies_that_are_in_line: (
        Plant(Gate.line_up, "self._in_line.add(attempt)", "pass"),
        "left out",
    ),
    too_many_calls_are_refused_before_they_generate: (
        Plant(Attempt._let_ledger_catch_up, "if line :=", "if line := False and"),
        "Wasted",
    ),
    a_leader_that_is_often_late_keeps_its_lead: (Plant(Replica._hear, "max(late_s,", "min(0,"), "deposed"),
}


@pytest.mark.parametrize("script", SCRIPTS)
def test_script(script):
    assert not perform(script, 1, **SHAPE)


@pytest.mark.parametrize("script", SCRIPTS)
def test_script_fails_without_its_fix(script):
    undone, symptom = SCRIPTS[script]
    assert symptom in str(perform(script, 1, undone, **SHAPE))
