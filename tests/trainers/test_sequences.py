from types import SimpleNamespace

import numpy as np
import pytest

from rollbook.client import RollbookError
from rollbook.client.samples import Sample, Span, Weights
from rollbook.trainers.sequences import check_media, sequences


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
    arrays |= {"media": [], "images": []}
    sample = SimpleNamespace(spans=[Span("c", 1, 3, True, first)], weight_versions=ranges, **arrays)
    [sequence] = sequences(SimpleNamespace(samples=[sample]))
    assert (sequence.versions, sequence.unlabelled) == (versions, unlabelled)
    assert min(sequence.steps) == (0 if unlabelled else 1)


@pytest.mark.parametrize(
    "part",
    [
        {"type": "image_url", "image_url": {"url": "https://example.invalid/a.png"}},
        {"type": "image_url", "image_url": "/etc/a.png"},
        {"type": "input_audio", "input_audio": {"data": "", "format": "wav"}},
    ],
)
def test_only_images_that_were_sent_inline_are_handed_over(part):
    inline = {"type": "image_url", "image_url": {"url": "data:image/png;base64,"}}
    sample = Sample("r", "finished", {}, ["c"], *[np.arange(3)] * 3, [Span("c", 1, 3, True)], [], None, [])
    result = SimpleNamespace(rollout="r", samples=[sample])
    sample.media = [inline]
    assert sequences(result)[0].images == ("data:image/png;base64,",)
    sample.media = [inline, part]
    with pytest.raises(RollbookError, match="`data:` URLs"):
        check_media(result)
