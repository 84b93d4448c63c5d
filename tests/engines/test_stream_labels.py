"""The versions of a stream's tokens, when the server does not answer every question about its weights."""

from types import SimpleNamespace

import pytest

from rollbook.core.weights import UNTOLD
from rollbook.engines.resume.stream_labels import Sight, StreamLabels
from rollbook.wire.engine_answer import Generation


async def last_label(at_sending, *answers):
    """A chunk is saved with each answer."""
    stream, told = SimpleNamespace(chunks=0, chunks_taken=0), iter(answers)

    async def look():
        return Sight(next(told), "set", 1)

    labels = StreamLabels(stream, Sight(at_sending, "set", 1), look)
    for _ in answers:
        stream.chunks += 1
        (span,) = (await labels.label(Generation({}, b"", [1], [-1.0]))).spans
        stream.chunks_taken = stream.chunks
    return span.version, span.since


@pytest.mark.parametrize("version", [None, "1"])
async def test_a_version_lasts_through_an_unanswered_question(version):
    assert await last_label(version, version, UNTOLD, version, version) == (version or "set", None)


@pytest.mark.parametrize("later", [(UNTOLD, "2"), ("2", "2"), ("1", "2"), (UNTOLD, UNTOLD)])
async def test_one_that_may_have_changed_meanwhile_does_not(later):
    version, _ = await last_label("1", "1", UNTOLD, *later)
    assert version is None
