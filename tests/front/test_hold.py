"""When a held reply ends its hold."""

from types import SimpleNamespace

import pytest

from rollbook.core import commands
from rollbook.core.worker.gate import Gate
from rollbook.protocol import timing
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.hold import Hold


@pytest.mark.parametrize(
    ("others", "waited_s", "lapses"), [(250, 20, False), (2000, 20, True), (10**5, 0, False)]
)
async def test_a_crowds_holds_lapse_soon_enough_for_all_its_replies(monkeypatch, others, waited_s, lapses):
    asked = []

    async def ask(shard, query, timeline):
        asked.append(query.lapse)
        gate.withheld.intersection_update({"own"})  # The others go first.
        return commands.Withheld() if len(asked) < 2 else commands.Done()

    monkeypatch.setattr(timing, "HOLD_POLL", 0.001)
    gate, hold = Gate(1), Hold(SimpleNamespace(shard_of=len, ask=ask), 1, "r", "own")
    gate.withheld.update(map(str, range(others)))
    with hold.keeping(gate, now() - waited_s, pytest.fail):
        await hold.lifted()
    assert asked == [lapses] * 2
