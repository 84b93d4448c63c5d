"""The rounds of a prepare or a commit, for its line in the log and its `Server-Timing` header."""

import asyncio
import json
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar

from rollbook.protocol.process import Process
from rollbook.protocol.rounds import Round, ms, recording
from rollbook.protocol.waiting import beside, now
from rollbook.server.http import arrival

entries: ContextVar[Sequence[str]] = ContextVar("timing", default=())
"""Of the request that this task has served."""
_SAMPLE_S = 0.01
_MOST_ROUNDS = 24
"""A drain polls again and again. The longest are shown."""


def headers() -> list[tuple[str, str]]:
    return [("Server-Timing", entry) for entry in entries.get()]


@contextmanager
def measured(process: Process) -> Iterator[None]:
    lags = [0.0]

    async def sample() -> None:
        while True:
            due = now() + _SAMPLE_S
            await asyncio.sleep(_SAMPLE_S)
            lags.append(max(0, now() - due))

    meters = process.cpu_s, process.all_cpu_s, process.queued_s
    began, before = now(), [meter() for meter in meters]
    with recording() as rounds, beside(sample()):
        try:
            yield
        finally:
            loop, threads, queued = (ms(meter() - was) for meter, was in zip(meters, before, strict=True))
            own = (
                f"{process.name}; request waited {ms(max(0, began - arrival.current().reached))}; "
                f"loop late {ms(sum(lags))}, worst {ms(max(lags))}; "
                f"CPU {loop}, with threads {threads}, waited for a core {queued}"
            )
            longest = sorted(rounds, key=lambda each: -each.seconds)[:_MOST_ROUNDS]
            shown = [_entry_of(each, began) for each in rounds if each in longest]
            entries.set([_entry("coordinator", now() - began, own), *shown])


@contextmanager
def afterwards() -> Iterator[None]:
    """For rounds that follow the measured ones, if the request has any. They are timed from their start."""
    with recording() as rounds:
        yield
    if measured_ones := entries.get():
        entries.set([*measured_ones, *(_entry_of(each, each.began) for each in rounds)])


def _entry_of(each: Round, since: float) -> str:
    return _entry(each.name, each.seconds, each.describe(since))


def _entry(name: str, seconds: float, about: str) -> str:
    return f"{name};dur={ms(seconds)};desc={json.dumps(about)}"
