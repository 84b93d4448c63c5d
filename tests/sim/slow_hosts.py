"""A fleet in virtual time whose workers have only a CPU, two queues and the real rule for shedding.

A call costs half as it comes and half as its reply leaves, and replies go first. One that is sent on costs
both workers something more. Each agent has one URL, and calls again some time after its reply.
"""

import asyncio
from collections import deque
from random import Random
from types import SimpleNamespace
from zlib import crc32

from msgspec.structs import replace

from rollbook.core.cluster.run import Run
from rollbook.protocol.messages import Effort
from rollbook.protocol.speed import Speed
from rollbook.protocol.waiting import Crew, now
from rollbook.protocol.workers.shedding import Shedding

CALL_S, REDIRECT, AWAY = 0.012, 0.1, 1.25
"""A call's CPU at full speed, a redirect's share of that, and what a call costs at another worker."""
GENERATION_S, THINK_S = 3.6, 2.8
CYCLE_S = 1.5 * GENERATION_S + THINK_S


class Never(Shedding):
    def keeps(self, rollout):
        return True


class Worker:
    def __init__(self, fleet, host, rule):
        self.speed, self.name, self._busy, self._fleet = 1.0, f"{host}/w0", False, fleet
        self.let_go, self.replies, self.requests, self._owed_s = deque(), deque(), deque(), 0
        view, network = fleet.view, SimpleNamespace(call=fleet.feel)
        process = SimpleNamespace(
            name=self.name, host=host, view=view, network=network, crew=Crew(), quarantine_s=30
        )
        self._ran_s = self._queued_s = 0.0
        self.known_speed = Speed(lambda: (self._ran_s, self._queued_s * fleet.kernel_knows, 0, 0))
        self.shedding = rule(process, self._longest_wait_s, self._send_away, self.known_speed)
        process.crew.spawn(self.shedding.run())

    def _longest_wait_s(self):
        return max((now() - queue[0][0] for queue in (self.replies, self.requests) if queue), default=0)

    def taker_of(self, rollout):
        if not self.shedding.keeps(rollout) and (takers := self.shedding.takers):
            self._owed_s += REDIRECT * CALL_S
            return takers[crc32(rollout.encode()) % len(takers)]
        return None

    def _send_away(self, waited_s):
        for each in list(self.requests):
            since, _, done, rollout = each
            if rollout and since < now() - waited_s and (taker := self.taker_of(rollout)):
                self.requests.remove(each)
                done.set_result(taker)

    def work(self, queue, cost, rollout=None):
        """A request that names its rollout may get another worker's name instead."""
        done = asyncio.get_running_loop().create_future()
        queue.append((now(), cost * CALL_S / 2, done, rollout))
        if not self._busy:
            self._next()
        return done

    def _next(self, done=None):
        if done:
            done.set_result(None)
        self._busy = bool(queue := self.let_go or self.replies or self.requests)
        if queue:
            _, cpu_s, done, _ = queue.popleft()
            cpu_s, self._owed_s = cpu_s + self._owed_s, 0
            asyncio.get_running_loop().call_later(cpu_s / self.speed, self._next, done)
            self._ran_s += cpu_s
            self._queued_s += cpu_s / self.speed - cpu_s


class Fleet:
    def __init__(self, hosts, load, *, seed=0, uneven=0, rule=Shedding, wave=None, kernel_knows=False):
        """`load` is the share of a worker at full speed that its agents take, give or take `uneven` of it.

        With `wave`, calls are stored during a pause, and each then costs that share of a step to let go.
        With `kernel_knows`, a slow worker waits for a core. Otherwise its core is slow.
        """
        self.kernel_knows = kernel_knows
        names, self.random = [f"h{at}" for at in range(hosts)], Random(seed)
        run = Run("c", tuple(names), 1, roster={f"{name}/w0": at for at, name in enumerate(names)})
        self.view = SimpleNamespace(run=run, listeners=[])
        self._named = {f"{name}/w0": Worker(self, name, rule) for name in names}
        self.workers, self._open, self._calls = list(self._named.values()), asyncio.Event(), []
        self._open.set()
        self._seed, self._wave, self._let_go_at = seed, wave, 0.0
        self._agents = [
            asyncio.create_task(self._play(worker, f"{worker.name} {number}"))
            for worker in self.workers
            for number in range(int(load * (1 + self.random.uniform(-uneven, uneven)) * CYCLE_S / CALL_S))
        ]

    def feel(self, peer, request):
        answer = (loop := asyncio.get_running_loop()).create_future()
        worker = self._named[peer]
        effort = Effort(0, 0, 0, waits_s=worker.shedding.waits_s, speed=worker.known_speed())
        loop.call_later(0.01, answer.set_result, effort)
        return answer

    async def _play(self, home, rollout):
        await asyncio.sleep(self.random.expovariate(1 / CYCLE_S))
        while True:
            worker, cost, sent, came = home, 1, now(), now()
            if taker := home.taker_of(rollout) or await home.work(home.requests, cost, rollout):
                worker, cost, came = self._named[taker], AWAY, now()
                await worker.work(worker.requests, cost)
            worker.shedding.note(now() - came)
            there_s = now() - sent
            await self._pass_gate(worker)
            await asyncio.sleep(GENERATION_S * self.random.lognormvariate(0, 0.9))
            if not self._wave:
                await self._open.wait()
            made = now()
            await worker.work(worker.replies, cost)
            if self._wave:
                made += await self._pass_gate(worker)
            self._calls.append((now(), max(there_s, now() - made), worker is not home))
            await asyncio.sleep(self.random.expovariate(1 / THINK_S))

    async def _pass_gate(self, worker):
        """Returns how long it was closed for."""
        came, was_open = now(), self._open.is_set()
        await self._open.wait()
        closed_s = now() - came
        if self._wave and not was_open:
            await worker.work(worker.let_go, self._wave)
            self._let_go_at = now()
        return closed_s

    async def stall(self, hold_s, play_s):
        """Pauses. Returns how long the last call then took to be let go, and what `watch` saw."""
        await self.pause(hold_s)
        opened, seen = now(), await self.watch(play_s)
        return self._let_go_at - opened, seen

    async def pause(self, seconds):
        self._open.clear()
        self._tell(pause=True)
        await asyncio.sleep(seconds)
        self._tell(pause=None, epoch=self.view.run.epoch + 1)
        self._open.set()

    def _tell(self, **changes):
        self.view.run = replace(self.view.run, **changes)
        for listener in self.view.listeners:
            listener()

    async def slow_in_turn(self, least, most):
        """For ever, each host is at some speed between those for one to four seconds in every ten."""

        async def suffer(worker, usual):
            random = Random(f"{self._seed} {worker.name}")  # The same spells under any rule.
            while True:
                await asyncio.sleep(random.expovariate(1 / 7.5))
                worker.speed = usual * random.uniform(least, most)
                await asyncio.sleep(random.uniform(1, 4))
                worker.speed = usual

        await asyncio.gather(*(suffer(worker, worker.speed) for worker in self.workers))

    async def watch(self, seconds):
        """Of the calls that end in that time: their rate, the waits of their slower leg, and those moved."""
        self._calls = []
        await asyncio.sleep(seconds)
        waits = sorted(wait_s for _, wait_s, _ in self._calls)
        return SimpleNamespace(
            per_s=len(waits) / seconds,
            p50=waits[len(waits) // 2],
            p99=waits[int(0.99 * len(waits))],
            moved=sum(moved for *_, moved in self._calls) / len(waits),
        )
