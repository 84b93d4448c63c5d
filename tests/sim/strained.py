"""Agents that call again and again, beside a strain that begins and ends, with the default settings."""

import asyncio
from collections import Counter
from contextlib import ExitStack
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard.rules import Decision
from rollbook.protocol.workers.courier import Courier
from rollbook.protocol.workers.lanes import Lane
from rollbook.sim import world
from rollbook.sim.history import NEVER, Exchange
from rollbook.sim.loop import Scheduler
from rollbook.sim.oracle import live
from rollbook.sim.plants import Plant
from tests.sim.stage import perform

SHAPE = {"latency_s": 0.0002, "sync_s": 0.001, "clock_skew": 0, "shards": 3, "generate_s": 1}
SHAPE |= {"small_buffers": False, "churns": False}
REPEATING = Plant(Courier._keep_wanted, "not letter.is_wanted()", "True")
"""A message whose reply is late is taken for lost."""
UNBOUNDED = Plant(Lane._most, "limit = self.limit", "return 1e9", REPEATING)
"""And every command leaves at once."""
SUSTAINED = 100
"""Calls a second that the `slow_keepers` serve with no refusal, which a test shows."""


def slow_keepers(stage):
    return [stage.faults.short_cpu(keeper_name(host), 0.002) for host in stage.cluster.hosts]


def slow_syncs(stage, seconds=2):
    about, drives = stage.world.about, stage.cluster.drives.values()
    stage.world.about = lambda mean: mean if mean > seconds else about(mean)
    for drive in drives:
        drive.slowness_s = seconds
    return [partial(setattr, drive, "slowness_s", 0) for drive in drives]


class Call(NamedTuple):
    exchange: Exchange
    ended_at: float

    @property
    def longest_wait_s(self):
        """Before the model or after it."""
        each = self.exchange
        after_s = self.ended_at - each.generated_at if each.generated_at < NEVER else 0
        return max(min(each.admitted_at, self.ended_at) - each.sent_at, after_s)


class Traffic:
    def __init__(self, stage):
        self._stage, self._open = stage, []
        self.calls, self.commands = [], Counter()

    async def offer(self, per_s, seconds):
        """New rollouts' first calls, at a steady rate whatever becomes of them."""
        for _ in range(int(10 * seconds)):
            self.burst(per_s // 10)
            await asyncio.sleep(0.1)

    def burst(self, count):
        stage = self._stage
        for _ in range(count):
            connection = stage.send(stage.workers[len(self._open) % len(stage.workers)])
            connection.generate_s = stage.world.shape.generate_s
            self._open.append(connection.over)
            connection.over.add_done_callback(
                lambda _, each=connection.exchange: self.calls.append(Call(each, stage.world.now))
            )

    async def over(self):
        for each in self._open:
            await each
        await asyncio.sleep(0)

    def replies_per_s(self, since, until):
        return sum(each.exchange.read and since <= each.ended_at < until for each in self.calls) / (
            until - since
        )

    def sent_after(self, moment):
        return [each for each in self.calls if each.exchange.sent_at >= moment]

    @property
    def errors(self):
        return Counter(each.exchange.error for each in self.calls if each.exchange.error)

    async def checkpoint(self, name):
        """How it ended, and the longer of its two steps' times."""
        stage, began = self._stage, self._stage.world.now
        attempt = await stage.prepare(stage.workers[0], name)
        prepared = stage.world.now
        if attempt.state == "prepared":
            attempt = await stage.requests.commit(name, attempt.epoch)
        return attempt.reason or attempt.state, max(prepared - began, stage.world.now - prepared)


def perform_strained(script, seed=1, plant=None, **shape):
    """`script` gets the stage and its `Traffic`. Each command that a leader decides takes a step of CPU."""
    decide, made = Decision._answer, []

    def decide_slowly(self, command, sender):
        asyncio.get_running_loop().call_soon(bool)
        answer = decide(self, command, sender)
        if attempt := getattr(command, "attempt", None):
            made[0].commands[type(command).__name__, attempt] += 1
        return answer

    async def run(stage):
        made.append(Traffic(stage))
        await script(stage, made[0])

    with ExitStack() as stack:
        for owner, name, value in (
            (live, "check_write", lambda *_: None),  # With so many calls it takes minutes.
            (world, "Scheduler", lambda _: Scheduler(0)),
            (Decision, "_answer", decide_slowly),
        ):
            stack.enter_context(patch.object(owner, name, value))
        return perform(run, seed, plant, **SHAPE | shape)
