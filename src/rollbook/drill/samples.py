"""Copies the cluster's samples into the record, as digests. It reads only the fields that every client may
rely on, so the check does not lean on what the cluster says about its own spans."""

import math
import time
from collections import Counter
from functools import partial

from rollbook.client import AsyncRollbook, Sample
from rollbook.drill.readings import few_at_a_time, insist
from rollbook.drill.record import Row, SampleDigest, Samples, TrainedRun, digest
from rollbook.drill.settings import Settings

MOST_KB = 1_000_000
"""The check sends every request to the stub model again. Beyond this much of them, it takes an even share of
the rollouts, unless the settings ask for all."""


async def read_samples(
    book: AsyncRollbook, timeline: int, rows: list[Row], settings: Settings, most_kb: int = MOST_KB
) -> Samples:
    calls = Counter(row.rollout for row in rows)
    total_kb = len(rows) * (settings.profile.first_kb + settings.profile.last_kb) / 2
    too_many = max(total_kb / most_kb, len(calls) / (settings.most_samples or math.inf))
    chosen = sorted(calls)[:: 1 if settings.all_samples else 1 + int(too_many)]
    found = Samples(timeline, time.time(), {}, unread=len(calls) - len(chosen))

    async def read(rollout: str) -> None:
        found.rollouts[rollout] = [digest_of(each) for each in await insist(partial(book.samples, rollout))]

    await few_at_a_time([partial(read, rollout) for rollout in chosen], 4)
    return found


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
