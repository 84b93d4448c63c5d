"""Hours of checked load on one cluster, with rollouts and checkpoints deleted as a trainer would.

The load comes in rounds. Each is a drill with a record of its own, which another process checks and which is
then removed, so the soak itself does not grow. The next round's agents start as the last one's stop.
"""

import asyncio
import shutil
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from msgspec.structs import replace

from rollbook.client import AsyncRollbook, RollbookError
from rollbook.client.cluster import Cluster
from rollbook.drill import footprint, runner
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.deleting import keep_last, while_deleting
from rollbook.drill.errors import DrillError
from rollbook.drill.footprint import Series, Trend
from rollbook.drill.readings import insist
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.profile import Profile
from rollbook.drill.trainer import Trainer
from rollbook.host.process import child

SETTINGS = Settings(Profile(rollouts=300, turns=12, first_kb=10, last_kb=60, latency_s=0.8, think_s=1))
SAMPLES_FILE = "footprint.jsonl"
KEEP_LAST = 2
CHECKPOINTS_PER_ROUND = 3
LONGEST_ROUND_S = 120
FEWEST_ROUNDS = 8
ELDERS = 12
"""Rollouts that live through the whole soak, so that compaction has to move calls and not only drop them."""


@dataclass
class Result:
    seconds: float = 0
    rounds: int = 0
    replies: int = 0
    counts: Counter[str] = field(default_factory=Counter)
    """What the checkers counted, over all rounds."""
    failure: str | None = None
    trends: list[Trend] = field(default_factory=list)

    @property
    def passed(self) -> bool:
        return not self.failure and bool(self.trends) and all(each.outcome == "flat" for each in self.trends)


async def soak(settings: Settings, duration_s: float, directory: Path, say: Callable[[str], None]) -> Result:
    cluster = LocalCluster(directory / "cluster", settings)
    try:
        say(f"Starting {settings.hosts} hosts, with {settings.hosts * settings.workers} workers in all")
        await cluster.start()
        return await _Soak(settings, duration_s, cluster, say).run()
    finally:
        await cluster.stop()


class _Soak:
    def __init__(
        self, settings: Settings, duration_s: float, cluster: LocalCluster, say: Callable[[str], None]
    ) -> None:
        self._settings, self._duration_s, self._cluster, self._say = settings, duration_s, cluster, say
        self._directory = cluster.directory.parent
        self._target = Cluster.from_dir(cluster.directory)
        self._book = AsyncRollbook.from_dir(cluster.directory)
        self._elders = [_Elder(cluster, self._book, f"elder-{number}") for number in range(ELDERS)]
        self._series: dict[tuple[str, str], Series] = {}
        self._began = time.monotonic()
        self._checking = asyncio.Lock()
        self._result = Result()

    @property
    def _elapsed_s(self) -> float:
        return time.monotonic() - self._began

    async def run(self) -> Result:
        result = self._result
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._sample())
                number, cleared = 0, asyncio.Event()
                cleared.set()
                while self._elapsed_s < self._duration_s:
                    number, previous, played, cleared = number + 1, cleared, asyncio.Event(), asyncio.Event()
                    tasks.create_task(self._round(number, previous, played, cleared))
                    await played.wait()
                result.seconds = self._elapsed_s
            for elder in self._elders:
                await elder.check()
        except* (DrillError, RollbookError, aiohttp.ClientError) as errors:
            result.failure = runner.first_error(errors)
        result.trends = [
            series.trend() for _, series in sorted(self._series.items(), key=lambda e: e[0][::-1])
        ]
        return result

    async def _sample(self) -> None:
        with (self._directory / SAMPLES_FILE).open("xb", buffering=0) as file:
            while (at_s := self._elapsed_s) < self._duration_s:
                line: dict[str, Any] = {"at_s": round(at_s, 1)}
                kept = footprint.kept_for_good(self._result.replies, self._settings.profile.turns)
                kept *= min(1, 3 / self._settings.hosts)  # Each host's share of the three copies.
                for gauge in await asyncio.to_thread(list, footprint.measure(self._cluster, kept)):
                    series = self._series.setdefault((gauge.of, gauge.quantity), Series(gauge))
                    series.add(at_s / self._duration_s, gauge)
                    line.setdefault(gauge.quantity, {})[gauge.of] = gauge.value
                file.write(msgspec.json.encode(line) + b"\n")
                await asyncio.sleep(min(5, self._duration_s / 200))

    async def _round(
        self, number: int, previous: asyncio.Event, played: asyncio.Event, cleared: asyncio.Event
    ) -> None:
        round_s = min(LONGEST_ROUND_S, self._duration_s / FEWEST_ROUNDS)
        play_s = max(2, round_s / CHECKPOINTS_PER_ROUND - self._settings.hold_s)
        prefix = ""

        async def turn(trainer: Trainer, *, first: bool) -> None:
            await trainer.play(play_s / 2)
            if not first:
                await keep_last(trainer, KEEP_LAST, prefix="drill")
            await trainer.play(play_s / 2)
            await previous.wait()  # It has yet to read its checkpoints for the last time.
            await trainer.checkpoint()

        async def script(trainer: Trainer) -> None:
            nonlocal prefix
            prefix = f"{trainer.run}-"
            for index in range(CHECKPOINTS_PER_ROUND):
                await while_deleting(trainer, turn(trainer, first=not index))
            await asyncio.gather(trainer.play(2), *(elder.call() for elder in self._elders))
            await keep_last(trainer, KEEP_LAST, prefix="drill")
            played.set()

        folder = self._directory / f"round-{number}"
        folder.mkdir()
        settings = replace(self._settings, seed=self._settings.seed + number)
        await runner.run(Scenario("soak", script, settings), folder, lambda _: None, self._target)
        await self._clear(prefix)
        cleared.set()
        async with self._checking:
            await self._check(number, folder)

    async def _clear(self, prefix: str) -> None:
        """End and delete what a round has left."""
        book = self._book

        async def left() -> set[str]:
            rollouts = {call.rollout async for call in book.calls()}
            return {
                r for r in rollouts | {each.rollout for each in await book.endings()} if r.startswith(prefix)
            }

        rollouts = await insist(left)
        for each in await book.delete_rollouts(rollouts):
            if each.reason == "rollout_live":
                await book.cancel(each.name)
        await book.delete_rollouts(rollouts)

    async def _check(self, number: int, folder: Path) -> None:
        command = [sys.executable, "-m", "rollbook", "drill", "check", str(folder), "--json"]
        with (folder / "report.json").open("wb") as file, (folder / "check.log").open("wb") as log:
            async with child(command, grace_s=1, stdout=file, stderr=log) as checker:
                status = await checker.wait()
        if status:
            raise DrillError(f"Round {number} failed. For the report, run `rollbook drill check {folder}`.")
        report = msgspec.json.decode((folder / "report.json").read_bytes())
        shutil.rmtree(folder)
        self._result.rounds += 1
        self._result.replies += (replies := report["figures"]["replies"])
        for verdict in report["verdicts"]:
            self._result.counts.update(verdict["counts"])
        added = report["figures"]["added_latency_s"]
        latency = f"added latency p50 {added['p50'] * 1000:.0f} ms, p99 {added['p99'] * 1000:.0f} ms"
        self._say(f"Round {number}: all promises held over {replies:,} replies, {latency}")


class _Elder:
    def __init__(self, cluster: LocalCluster, book: AsyncRollbook, rollout: str) -> None:
        self._cluster, self._book, self._rollout = cluster, book, rollout
        self._messages: list[dict[str, Any]] = [{"role": "user", "content": f"Work on {rollout}."}]
        self._taken: list[tuple[str, str]] = []

    async def call(self) -> None:
        url = f"{self._book.base_url(self._rollout)}/chat/completions"
        body = {"model": "stub", "messages": self._messages, "stub": {"latency_s": 0, "tokens": 20}}
        headers = {"Authorization": f"Bearer {self._book.key(self._rollout)}"}
        async with self._cluster.session(raise_for_status=True) as session:
            response = await session.post(url, json=body, headers=headers)
            reply = await response.json()
        message = reply["choices"][0]["message"]
        self._messages += [message, {"role": "user", "content": "Go on."}]
        self._taken.append((reply["id"], message["content"]))

    async def check(self) -> None:
        rows = [row async for row in self._book.calls(self._rollout, reply=True)]
        found = [(row.id, (row.reply or {}).get("content"), row.parent.id, row.fate) for row in rows]
        parents = [None, *(call for call, _ in self._taken)]
        if found != [
            (*taken, parent, "delivered") for taken, parent in zip(self._taken, parents, strict=False)
        ]:
            raise DrillError(f"The rows of rollout {self._rollout} are not the calls that it made.")
