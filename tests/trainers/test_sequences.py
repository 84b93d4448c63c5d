from types import SimpleNamespace

import numpy as np
import pytest

from rollbook.client.samples import Span, Weights
from rollbook.trainers.sequences import sequences


@pytest.mark.parametrize(
    "first, ranges, unlabelled",
    [
        ("1", [Weights("1", 1, 2), Weights("2", 2, 3)], False),
        ("1", [Weights("1", 1, 2), Weights(None, 2, 3)], True),
        (None, [], True),
    ],
)
def test_a_sequence_says_if_some_tokens_have_no_version(first, ranges, unlabelled):
    arrays = dict.fromkeys(("token_ids", "loss_mask", "logprobs"), np.arange(3))
    sample = SimpleNamespace(spans=[Span("c", 1, 3, True, first)], weight_versions=ranges, **arrays)
    [sequence] = sequences(SimpleNamespace(samples=[sample]))
    assert sequence.unlabelled is unlabelled
