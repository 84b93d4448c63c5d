"""An agent that does just what a test says, beside the drill's random ones and in the same record.

The trainer takes no snapshot of it, so it suits pauses that are not restored.
"""

import random
import time

from rollbook.drill.traffic.connection import Pool
from rollbook.drill.traffic.episode import Script
from rollbook.drill.traffic.exchange import Exchange, Harness
from tests.drill.steps import until


class Scripted:
    def __init__(self, trainer, cluster, number):
        """`number` tells a drill's scripted agents apart."""
        settings, workers = trainer.settings, list(cluster.urls)
        self._book, self._script = trainer.book, Script(trainer.run, settings.seed, settings.profile)
        self._harness = Harness(
            settings.profile,
            self._script,
            workers,
            cluster.token,
            settings.stub_seed,
            trainer.timeline,
            Pool(workers),
            trainer.writer,
        )
        self._episode = self._harness.with_new_key(self._script.begin(settings.profile.rollouts + number, 0))
        self.rollout = self._episode.rollout

    def _send(self):
        request, worker = self._script.request(self._episode, 1, "next"), self._harness.workers[0]
        rng = random.Random(0)
        return Exchange(self._harness, self._episode, request, worker, rng, retry=0, keyed=False, read=True)

    async def take_a_turn(self):
        """It reads the reply, and its next request goes on from that."""
        exchange = self._send()
        await exchange.over.wait()
        reply = exchange.take()
        assert reply, exchange.attempt.error
        self._episode = self._script.go_on(self._episode, reply)

    async def leave_a_call(self, once):
        """It asks, and closes its connection as soon as that event is set."""
        exchange = self._send()
        await once.wait()
        exchange.attempt.left, exchange.attempt.gave_up = "close", time.time()
        exchange.leave()

    async def until_the_ledger_has(self, fate):
        async def has():
            return any([row.fate == fate async for row in self._book.calls(self.rollout)])

        await until(has)
