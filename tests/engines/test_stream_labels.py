"""The versions of a stream's tokens, when the server does not answer every question about its weights."""

from types import SimpleNamespace

import pytest

from rollbook.core.weights import UNTOLD
from rollbook.engines.resume.stream_labels import Sight, StreamLabels
from rollbook.wire.engine_answer import Generation


async def last_label(at_sending, *answers, set_at=None):
    """A chunk is saved with each answer. The trainer sets a new version before that with number `set_at`."""
    stream, told = SimpleNamespace(chunks=0, chunks_taken=0), iter(answers)

    async def look():
        return Sight(next(told), *(("new", 2) if set_at and stream.chunks >= set_at else ("set", 1)))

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


@pytest.mark.parametrize("unanswered", [1, 3])
async def test_the_trainers_new_version_is_exact_though_the_question_at_its_change_was_unanswered(unanswered):
    """The last chunk is dated from the last unanswered question."""
    answers = None, *[UNTOLD] * unanswered, None, None
    assert await last_label(None, *answers, set_at=2) == ("new", None)


async def test_weights_with_no_name_had_none_when_the_stream_began():
    assert await last_label(UNTOLD, None) == ("set", None)


async def test_weights_with_a_name_may_have_had_another_then():
    assert await last_label(UNTOLD, "2") == (None, "set")
