"""Each copy drops a segment in its own time, so one may be asked about bytes that the others have dropped."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from rollbook.protocol.keepers.copy import Unreadable
from rollbook.protocol.keepers.verify_copy import _Examination


@pytest.mark.parametrize("dropped", [True, False])
async def test_damage_that_no_peer_can_mend_is_a_loss_only_if_its_segment_stays(dropped):
    log = SimpleNamespace(book=None, first=0, unmended=SimpleNamespace(position=0))
    log.raw, log.check = AsyncMock(return_value=b""), AsyncMock(side_effect=Unreadable)
    plan = SimpleNamespace(boundaries=[0, 100], bytes_per_s=1)
    examination = _Examination(AsyncMock(), SimpleNamespace(log=log, boot=1), plan)
    if dropped:
        asyncio.get_running_loop().call_later(0.1, setattr, log, "first", 100)
    await examination._read_segment(0, 100)
    assert [each.state for each in examination._found.wounds] == ([] if dropped else ["lost"])
