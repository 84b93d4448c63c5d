"""Copies the cluster's samples into the record, as digests. What a sample trains on is read from its mask, so
the checks do not lean on what the cluster says about its own spans."""

import math
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from typing import Any, Self

import msgspec

from rollbook.client import Sample
from rollbook.client.cluster import Cluster
from rollbook.client.transport import Listing, Transport
from rollbook.drill.readings import ROLLOUTS_AT_ONCE, few_at_a_time, insist
from rollbook.drill.record import Account, Pause, Row, SampleDigest, Samples, TrainedRun, digest
from rollbook.drill.settings import Settings

MOST_KB = 1_000_000
"""The check of tokens sends every request to the stub model again. Beyond this much of them, it takes an even
share of the rollouts, unless the settings ask for all."""
CHECKPOINTS_KB = 4_000_000
"""A checkpoint's samples can only be read whole. Beyond this much text, those of older ones are not read."""
TIMEOUT_S = 60.0
_BULKY = ("token_ids", "logprobs")


def _decode(line: bytes) -> dict[str, Any]:
    """Most samples are wanted only for what they train on, so their longest arrays stay as text."""
    fields = msgspec.json.decode(line, type=dict[str, msgspec.Raw])
    return {name: text if name in _BULKY else msgspec.json.decode(text) for name, text in fields.items()}


@dataclass
class _Line:
    json: dict[str, Any]

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value)

    def trained(self) -> list[tuple[str, str | None]]:
        mask = self.json["loss_mask"]
        spans = (span for span in self.json["spans"] if any(mask[span["start"] : span["end"]]))
        return [(span["call"], span.get("proof")) for span in spans]

    def digest(self) -> SampleDigest:
        arrays = {name: msgspec.json.decode(self.json[name]) for name in _BULKY}
        return digest_of(Sample.from_json(self.json | arrays))


class SampleReader:
    def __init__(self, run: str, target: Cluster, settings: Settings) -> None:
        self._prefix, self._settings = f"{run}-", settings
        self._transport = Transport(target, TIMEOUT_S, _decode)
        self._mean_kb = (settings.profile.first_kb + settings.profile.last_kb) / 2
        self._chosen: set[str] = set()
        self._rollouts = 0

    async def of_run(self, timeline: int, rows: list[Row], most_kb: int | None = None) -> Samples:
        """With `most_kb` or `most_samples`, rollouts whose tokens are not checked are not read at all."""
        settings, calls = self._settings, Counter(row.rollout for row in rows)
        too_many = max(
            len(rows) * self._mean_kb / (most_kb or MOST_KB), len(calls) / (settings.most_samples or math.inf)
        )
        chosen = set(sorted(calls)[:: 1 if settings.all_samples else 1 + int(too_many)])
        self._chosen |= chosen
        self._rollouts = max(self._rollouts, len(calls))
        found = Samples(timeline, time.time(), {}, unread=len(calls) - len(chosen))

        async def read(rollout: str) -> None:
            path = f"/v1/rollouts/{rollout}/samples?timeline={timeline}"
            lines, end = await insist(lambda: self._transport.whole(path, _Line))
            found.accounts[rollout] = account = _account(end)
            account.trained += (span for line in lines for span in line.trained())
            if rollout in chosen:
                found.rollouts[rollout] = [line.digest() for line in lines]

        wanted = sorted(chosen if most_kb or settings.most_samples else calls)
        await few_at_a_time([partial(read, rollout) for rollout in wanted], ROLLOUTS_AT_ONCE)
        return found

    async def of_checkpoints(self, committed: list[Pause]) -> list[Samples]:
        """Call it after `of_run`. It checks the tokens of the same rollouts."""
        settings = self._settings
        fitting = 1 + int(CHECKPOINTS_KB / max(1, self._rollouts * self._mean_kb))
        wanted = committed if settings.all_samples else [] if settings.most_samples else committed[-fitting:]
        jobs = [partial(insist, partial(self._of_checkpoint, each)) for each in wanted]
        return await few_at_a_time(jobs, 2)

    async def _of_checkpoint(self, pause: Pause) -> Samples:
        found = Samples(pause.timeline, time.time(), {}, unread=0, checkpoint=pause.name)
        async for line in Listing(self._transport, f"/v1/checkpoints/{pause.name}/samples", _Line):
            if (rollout := line.json["rollout"]).startswith(self._prefix):
                found.accounts.setdefault(rollout, _account(line.json)).trained += line.trained()
                if rollout in self._chosen:
                    found.rollouts.setdefault(rollout, []).append(line.digest())
        found.unread = len(found.accounts) - len(found.rollouts)
        return found


def _account(about: dict[str, Any]) -> Account:
    return Account(about["state"], [], {each["call"]: each["reason"] for each in about["left_out"]})


def digest_of(sample: Sample) -> SampleDigest:
    import numpy as np

    mask, logprobs = sample.loss_mask, sample.logprobs
    sound = len(sample.token_ids) == len(mask) == len(logprobs) and bool((mask <= 1).all())
    edges = np.flatnonzero(np.diff(mask != 0, prepend=False, append=False)).reshape(-1, 2).tolist()
    return SampleDigest(
        sample.calls,
        digest(sample.token_ids.tolist()),
        [TrainedRun(start, end, digest(logprobs[start:end].tolist())) for start, end in edges],
        well_formed=sound and not logprobs[mask == 0].any(),
    )
