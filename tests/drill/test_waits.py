"""How long a retry may wait for a reply that was generated for its earlier try."""

import pytest

from rollbook.drill.checks import History, refused
from rollbook.drill.record import Pause
from tests.drill.story import Story


@pytest.mark.parametrize(
    ("pauses", "took_s", "wrong"),
    [(2, 42, True), (1, 42, True), (0, 42, True), (2, 91, True), (1, 29, False)],
)
def test_it_waits_no_longer_for_meeting_two_pauses(pauses, took_s, wrong):
    first = (story := Story()).call("a", read=False, stub="s")
    first.generated = first.arrived
    retry = story.call("a", retry=1, stub="s", generated=first.generated)
    retry.arrived = retry.ended = retry.sent + took_s
    for began in (retry.sent + 0.3, retry.sent + 32)[:pauses]:
        story.record.pauses.append(Pause(f"c{began}", 1, "any", 28, began, ended=began + 31))
    verdict = refused.check(History(story.record))
    assert (verdict.violations["waited too long"], verdict.unjudged.total()) == (wrong, 0)
