"""One agent: it plays rollout after rollout, retries like an SDK, and sometimes walks away."""

import asyncio
import random
import time
from dataclasses import replace

from rollbook.drill.record import Attempt, Way
from rollbook.drill.traffic.episode import Episode, Request
from rollbook.drill.traffic.exchange import Exchange, Harness

PATIENCE_S = 65.0
"""How long past its generation a client waits: enough to be queued in one pause and held in the next."""
LINGER_S = 40.0
BUSY_SPEED = 20


class Agent:
    def __init__(self, harness: Harness, index: int, seed: int) -> None:
        self._harness, self._profile, self._index = harness, harness.profile, index
        self._rng = random.Random(f"{seed}/agent/{index}")
        self._busy = self._rng.random() < self._profile.busy
        self._keyed = self._rng.random() < 0.2
        self._worker = ""
        self._wake = asyncio.Event()
        self._rest_s = 0.0
        self._last_slow = ""
        self._cancelling: Attempt | None = None
        self.waiting: Exchange | None = None
        self.episode = harness.script.begin(index, 0)

    async def play(self, within_s: float | None = None) -> None:
        """Run until cancelled. Cancelling closes the open request, and leaves `episode` whole."""
        await asyncio.sleep(self._rng.uniform(0, self._profile.think_s if within_s is None else within_s))
        # After a restore, some agents see a broken connection and retry, and others start the step afresh.
        retry = self._rng.randint(0, 1) if self.episode.parent else 0
        while True:
            if self.episode.ending:
                await self._end_rollout()
                retry = 0
            before = self.episode
            exchange = await self._call(before, self._next_request(before), retry)
            retry = retry + 1 if self.episode is before else 0
            if rest_s := self._rest_after(exchange):
                await asyncio.sleep(rest_s)

    async def send_stale(self, episode: Episode) -> None:
        """Go on from a state that a restore has discarded, like a sandbox that nobody stopped."""
        await self._call(episode, replace(self._next_request(episode), role="stale"), 0)

    def leave(self, exchange: Exchange, way: Way, rest_s: float = 0.0) -> None:
        """Give up on that request, if the agent is still waiting on it."""
        if exchange is self.waiting and not exchange.attempt.left:
            exchange.attempt.left, exchange.attempt.gave_up = way, time.time()
            self._rest_s = rest_s
            self._wake.set()

    def _next_request(self, episode: Episode) -> Request:
        return self._harness.script.request(episode, BUSY_SPEED if self._busy else 1)

    def _another_worker(self) -> str:
        last, workers = self._worker, self._harness.workers
        while self._worker == last:
            self._worker = self._rng.choice(workers)
            if len(workers) == 1:
                break
        return self._worker

    async def _call(self, episode: Episode, request: Request, retry: int) -> Exchange:
        way, after_s = self._plan(request)
        self._wake.clear()
        self._rest_s = 0.0
        exchange = self.waiting = Exchange(
            self._harness,
            episode,
            request,
            self._another_worker(),
            self._rng,
            retry=retry,
            keyed=self._keyed,
            read=way != "deaf",
            upload_s=self._upload_s(request, way, after_s),
            on_done=self._wake.set,
        )
        timer = asyncio.get_running_loop().call_later(after_s, self.leave, exchange, way)
        try:
            await self._wake.wait()
        except asyncio.CancelledError:
            exchange.attempt.left = "stopped"
            exchange.leave()
            raise
        finally:
            timer.cancel()
            self.waiting = None
        if exchange.attempt.left:
            self._walk_away(exchange)
        elif (reply := exchange.take()) and request.role != "stale":
            self.episode = self._harness.script.advance(episode, reply)
        return exchange

    def _plan(self, request: Request) -> tuple[Way, float]:
        """How and when this client gives up, if no answer has come."""
        rng, latency_s = self._rng, request.latency_s
        if request.role == "stale" or rng.random() >= self._profile.leave:
            return "timeout", latency_s + PATIENCE_S
        way = rng.choice(self._profile.ways)
        if way == "deaf":
            return way, latency_s + rng.uniform(0.1, self._profile.deaf_s)
        # A third leave just as the reply is being recorded and sent.
        return way, latency_s + rng.uniform(0, 0.02) if rng.random() < 1 / 3 else rng.uniform(0, latency_s)

    def _upload_s(self, request: Request, way: Way, after_s: float) -> float:
        """Only one try is slow. Two with no key would look just like another client and its retry."""
        share = self._profile.overtaken
        if not share or way != "retry" or request.key == self._last_slow or self._rng.random() >= share:
            return 0
        self._last_slow = request.key
        return after_s + self._rng.uniform(0, 3 * request.latency_s)

    def _walk_away(self, exchange: Exchange) -> None:
        way = exchange.attempt.left
        if way == "silent":
            exchange.connection.go_silent()
        if way in ("retry", "cancel", "silent") and not exchange.connection.done:
            self._harness.linger(exchange, LINGER_S)
        else:
            exchange.leave()
        if way == "cancel":
            self.episode = replace(self.episode, ending="cancel")
            self._cancelling, exchange.attempt.cancel_s = exchange.attempt, None
        elif way in ("close", "reset", "silent") and self._rng.random() < 0.3:
            # Stopped for good. Only its socket tells the cluster.
            self.episode = self._harness.script.begin(self._index, self.episode.number + 1)

    def _rest_after(self, exchange: Exchange) -> float:
        attempt, rng = exchange.attempt, self._rng
        if attempt.left:
            if attempt.left in ("retry", "cancel", "timeout"):
                return self._rest_s
            return self._rest_s + rng.uniform(0, self._profile.think_s)
        if not attempt.taken:
            return min(0.05 * 2 ** min(attempt.retry, 10), 2) * rng.uniform(0.5, 1)
        if self._busy or not self._profile.think_s or rng.random() < self._profile.hasty:
            return 0
        return rng.expovariate(1 / self._profile.think_s)

    async def _end_rollout(self) -> None:
        """Play the trainer's part in ending a rollout. It is safe to repeat, as a restored agent may."""
        episode = self.episode
        path, finished = f"/v1/rollouts/{episode.rollout}", episode.ending == "finish"
        # Ending it says that no call in doubt reached the client, so those that nothing quotes are acked.
        for call in (*episode.sampled, None if finished else episode.parent):
            if call:
                await self._tell(f"{path}/ack", {"call": call})
        await self._tell(f"{path}/{episode.ending}", {"last_call": episode.parent} if finished else {})
        if attempt := self._cancelling:
            self._cancelling, attempt.cancel_s = None, time.time() - attempt.gave_up
        self.episode = self._harness.script.begin(self._index, episode.number + 1)

    async def _tell(self, path: str, body: dict[str, str | None]) -> None:
        while (await self._harness.tell(self._another_worker(), path, body) or 503) >= 500:
            await asyncio.sleep(self._rng.uniform(0.05, 0.5))
