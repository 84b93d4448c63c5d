"""When the oracle lets a retry adopt a generation that no checkpoint interrupted."""

import pytest

from rollbook.sim.history import Exchange, History, Prompt
from rollbook.sim.oracle.adoption import _had_rivals
from rollbook.sim.oracle.evidence import Evidence
from tests.sim.stage import CALM


@pytest.mark.parametrize(
    ("other", "source", "retry", "allowed"),
    [(0, 0, 1, True), (0, 1, 3, True), (0, 1, 2, False), (1, 0, 2, False)],
)
def test_a_rival_is_a_try_that_the_retry_may_as_well_follow(other, source, retry, allowed):
    prompt = Prompt("r", b"q", None, None, None)
    tries = [
        Exchange(number, prompt, 1, bool(count), "w", 0, count, arrived_at=number, orphaned_at=3)
        for number, count in enumerate((other, source, retry))
    ]
    evidence = Evidence(History(tries), CALM)
    assert not _had_rivals(evidence, tries[1]), "No retry has replaced it."
    tries[1].refusal = "call_replaced"
    assert _had_rivals(evidence, tries[1]) == allowed
