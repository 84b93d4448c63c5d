"""Control requests that race one another and the pause timer, or whose answers are lost."""

import asyncio
import itertools
import ssl
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

import aiohttp
from msgspec.structs import replace

from rollbook.client import AsyncRollbook, Checkpoint, RequestRejected
from rollbook.client.cluster import Cluster
from rollbook.drill.errors import DrillError
from rollbook.drill.races.lossy import losing_answers
from rollbook.drill.record import Pause, Restore
from rollbook.drill.scenarios import SMALL, scenario
from rollbook.drill.trainer import Trainer, outcome

T = TypeVar("T")

BRISK = replace(SMALL, checkpoints=24, play_s=0.5, hold_s=0.3, leave=0.1)


class _Edge:
    """Finds the head start at which a race is even, by handicapping whichever side won last."""

    def __init__(self, step_s: float) -> None:
        self._step_s = step_s
        self._committed: bool | None = None
        self.offset_s = 0.0
        """How long after its rival the commit is sent."""
        self.outcomes: Counter[str] = Counter()

    def note(self, pause: Pause) -> None:
        committed = pause.state == "committed"
        if self._committed not in (None, committed):
            self._step_s = max(self._step_s / 2, 0.003)
        self._committed = committed
        self.offset_s += self._step_s if committed else -self._step_s
        self.outcomes[pause.reason or pause.state] += 1

    async def race(
        self, commit: Callable[[], Awaitable[Checkpoint]], rival: Callable[[], Awaitable[T]]
    ) -> tuple[Checkpoint, T]:
        return await asyncio.gather(
            _after(self.offset_s, lambda: outcome(commit)), _after(-self.offset_s, rival)
        )


async def _after(seconds: float, ask: Callable[[], Awaitable[T]]) -> T:
    await asyncio.sleep(seconds)
    return await ask()


def _another_trainer(trainer: Trainer) -> AsyncRollbook:
    """A client that prefers a worker chosen at random."""
    cluster = Cluster.from_dir(trainer.cluster.directory)
    return AsyncRollbook(trainer.rng.sample(cluster.urls, len(cluster.urls)), cluster.token, ca=cluster.ca)


def _require_outcomes(trainer: Trainer, outcomes: Counter[str], *expected: str) -> None:
    """A race that one side always wins has tested nothing."""
    trainer.say("Outcomes: " + ", ".join(f"{count} {name}" for name, count in outcomes.items()))
    if outcomes.keys() != set(expected):
        raise DrillError(f"The outcomes were {dict(outcomes)}, and should be both {' and '.join(expected)}.")


def _require_agreement(first: Checkpoint, second: Checkpoint) -> None:
    if first != second:
        raise DrillError(f"One trainer was told {first}, and another {second}.")


@scenario("two-trainers", BRISK)
async def two_trainers(trainer: Trainer) -> None:
    """Two trainers checkpoint at once: under two names, and then under the same name."""
    outcomes: Counter[str] = Counter()

    async def own_name() -> Pause:
        await asyncio.sleep(trainer.rng.uniform(0, 0.01))
        return await trainer.try_checkpoint(expect="any", prepare=_another_trainer(trainer).prepare)

    async def prepare_twice(name: str) -> Checkpoint:
        books = _another_trainer(trainer), _another_trainer(trainer)
        answers = await asyncio.gather(*(outcome(partial(book.prepare, name)) for book in books))
        first, second = sorted(answers, key=lambda answer: answer.state)
        if (first.state, second.state, second.reason) != ("prepared", "refused", "busy"):
            raise DrillError(f"Exactly one trainer should get the pause, but the answers were {answers}.")
        return first

    async def commit_twice(name: str, epoch: int) -> Checkpoint:
        async def commit(who: str) -> Checkpoint | None:
            try:
                return await _another_trainer(trainer).commit(name, epoch=epoch, metadata=who)
            except RequestRejected as error:
                if error.code != "metadata_changed":
                    raise
                return None

        answers = dict(
            zip(("one", "other"), await asyncio.gather(commit("one"), commit("other")), strict=True)
        )
        stored = await _another_trainer(trainer).commit(name, epoch=epoch)
        if {who: answer for who, answer in answers.items() if answer} != {stored.metadata: stored}:
            raise DrillError(f"Only the trainer of {stored} should succeed, but the answers were {answers}.")
        return stored

    await trainer.play(3)
    for _ in range(trainer.settings.checkpoints // 2):
        pauses = await asyncio.gather(own_name(), own_name())
        outcomes.update(pause.reason or pause.state for pause in pauses)
        if all(pause.state != "committed" for pause in pauses):
            raise DrillError(f"Neither {pauses[0].name} nor {pauses[1].name} committed.")
        await trainer.play()
        await trainer.try_checkpoint(prepare=prepare_twice, decide=commit_twice)
        await trainer.play()
    _require_outcomes(trainer, outcomes, "committed", "busy")


@scenario("commit-vs-abort", BRISK)
async def commit_against_abort(trainer: Trainer) -> None:
    """A commit and an abort go to two workers, timed so that either may win. Both must agree who did."""
    edge = _Edge(step_s=0.02)

    async def decide(name: str, epoch: int) -> Checkpoint:
        one, other = _another_trainer(trainer), _another_trainer(trainer)
        first, second = await edge.race(
            lambda: one.commit(name, epoch=epoch), lambda: outcome(lambda: other.abort(name, epoch=epoch))
        )
        _require_agreement(first, second)
        return first

    await trainer.play(3)
    for _ in range(trainer.settings.checkpoints):
        edge.note(await trainer.try_checkpoint(expect="any", decide=decide))
        await trainer.play()
    _require_outcomes(trainer, edge.outcomes, "committed", "aborted")


@scenario("commit-vs-timer", BRISK)
async def commit_against_timer(trainer: Trainer) -> None:
    """A commit arrives just as the workers' pause timers fire."""
    edge, limit_s = _Edge(step_s=0.04), 1.0
    await trainer.play(3)
    for _ in range(trainer.settings.checkpoints):
        began = time.monotonic()

        async def decide(name: str, epoch: int, began: float = began) -> Checkpoint:
            await asyncio.sleep(began + limit_s + edge.offset_s - time.monotonic())
            return await _another_trainer(trainer).commit(name, epoch=epoch)

        edge.note(await trainer.try_checkpoint(expect="any", limit_s=limit_s, decide=decide))
        await trainer.play()
    _require_outcomes(trainer, edge.outcomes, "committed", "pause_limit")


# These agents outlive a restore, so their calls name their timeline, as their cancels and finishes always do.
_PINNED = replace(SMALL.profile, pinned=True)


@scenario("commit-vs-restore", replace(BRISK, profile=_PINNED, checkpoints=14, play_s=1.5))
async def commit_against_restore(trainer: Trainer) -> None:
    """A commit races a restore of an earlier checkpoint, while agents still wait for held replies."""
    edge, restores = _Edge(step_s=0.02), []

    async def restore(began: float) -> None:
        name = trainer.committed[-1].name
        timeline = await _another_trainer(trainer).restore(name, from_timeline=trainer.timeline)
        restores.append(Restore(name, timeline, began, time.time()))

    async def decide(name: str, epoch: int) -> Checkpoint:
        commit = partial(_another_trainer(trainer).commit, name, epoch=epoch)
        return (await edge.race(commit, partial(restore, time.time())))[0]

    async def read_ledger(_: Trainer) -> None:
        await trainer.readings.audit_in_pause(trainer.timeline)

    await trainer.play(3)
    await trainer.checkpoint()
    for _ in range(trainer.settings.checkpoints):
        await trainer.play()
        edge.note(await trainer.try_checkpoint(expect="any", prepared=read_ledger, decide=decide))
        await trainer.stop_agents()
        await trainer.follow(restores[-1])
    await trainer.play()
    _require_outcomes(trainer, edge.outcomes, "committed", "restored")


@scenario("back-to-back", replace(SMALL, checkpoints=10))
async def back_to_back(trainer: Trainer) -> None:
    """Each pause begins as the last one ends: very short ones, longer ones, two of 26 s, one that expires."""
    await trainer.play()
    for hold_s in (*[0] * trainer.settings.checkpoints, 4, 4, 4, 26, 26):
        await trainer.try_checkpoint(hold_s=hold_s)
    await trainer.try_checkpoint(expect="refused", hold_s=28)
    await trainer.try_checkpoint(hold_s=4)
    await trainer.play()


@scenario("lost-answers", replace(BRISK, checkpoints=12, play_s=1))
async def lost_answers(trainer: Trainer) -> None:
    """The first answer to each control request is lost. The repeat, on another worker, must get the same."""
    cluster, direct = Cluster.from_dir(trainer.cluster.directory), trainer.book
    rollouts = (f"aside-{trainer.run}-{number}" for number in itertools.count())
    await trainer.play(3)
    async with losing_answers(trainer.cluster, trainer.rng) as relays:
        trainer.book = AsyncRollbook(relays.urls, cluster.token)
        try:
            for number in range(trainer.settings.checkpoints):
                await trainer.try_checkpoint(expect="aborted")
                await _end_rollouts(trainer.book, direct, next(rollouts), next(rollouts))
                name = await trainer.checkpoint()
                await trainer.play()
                if number % 3 == 2:
                    await trainer.restore(name)
                    await trainer.play()
        finally:
            trainer.book = direct
    trainer.say("Repeated: " + ", ".join(f"{count} {name}" for name, count in relays.repeated.items()))


async def _end_rollouts(book: AsyncRollbook, direct: AsyncRollbook, finished: str, cancelled: str) -> None:
    body = {"model": "stub", "messages": [{"role": "user", "content": "Go."}], "stub": {"latency_s": 0}}
    url, key = f"{direct.base_url(finished)}/chat/completions", {"x-api-key": direct.key(finished)}
    trust = ssl.create_default_context(cafile=direct.ca)
    async with aiohttp.request(
        "POST", url, json=body, headers=key, ssl=trust, raise_for_status=True
    ) as response:
        call = (await response.json())["id"]
    await book.ack(finished, call)
    await book.abandon(finished)
    await book.finish(finished, last_call=call, metadata={"reward": 1})
    await book.cancel(cancelled)
