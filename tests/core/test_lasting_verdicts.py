"""A checkpoint's verdicts are the same however it is read: later, from a record, an archive or a restore."""

import os
from collections import Counter

import pytest

from tests.core.transcripts import Transcript

SEEDS = range(15 * int(os.environ.get("ROLLBOOK_TEST_STORIES", "20")))


@pytest.mark.parametrize("travel", ["ledger", "archive"])
def test_a_checkpoints_verdicts_never_change(travel):
    seen = Counter()
    for seed in SEEDS:
        try:
            seen += Transcript(travel, seed).play()
        except AssertionError as error:
            error.add_note(f"The seed is {seed}.")
            raise
    assert min(seen["acks of unconfirmed replies"], seen["other acks"]) > len(SEEDS) / 4
