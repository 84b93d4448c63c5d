from types import SimpleNamespace

import numpy as np
import pytest

from rollbook.client.samples import Span, Weights
from rollbook.trainers.sequences import sequences


@pytest.mark.parametrize(
    "first, ranges, versions, unlabelled",
    [
        ("1", [Weights("1", 1, 2), Weights("2", 2, 3)], ["1", "2"], False),
        ("1", [Weights("1", 1, 2), Weights(None, 2, 3)], ["1"], True),
        (None, [Weights(None, 1, 2, "1"), Weights("2", 2, 3)], ["1", "2"], False),
        (None, [], [], True),
    ],
)
def test_a_sequence_has_the_oldest_versions_that_its_tokens_can_have(first, ranges, versions, unlabelled):
    arrays = dict.fromkeys(("token_ids", "loss_mask", "logprobs"), np.arange(3))
    arrays |= dict.fromkeys(("top_logprobs", "routed_experts"))
    sample = SimpleNamespace(spans=[Span("c", 1, 3, True, first)], weight_versions=ranges, **arrays)
    [sequence] = sequences(SimpleNamespace(samples=[sample]))
    assert (sequence.versions, sequence.unlabelled) == (versions, unlabelled)
