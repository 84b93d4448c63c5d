"""Noting in the control store how far each copy has come, so that a takeover can tell old from slow.

No call waits for it.
"""

import asyncio
import logging

from rollbook.core.cluster.placement import Reached
from rollbook.protocol import timing
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble

logger = logging.getLogger(__name__)

_AT_FULL_RATE = 16
"""More shards than this note it less often, so that the store's load stays the same."""


async def note_progress(process: Process, leader: Quorum, noted: Reached) -> None:
    view = process.view
    trouble = Trouble(logger, f"Noting how far shard {leader.shard} has come")
    while True:
        await asyncio.sleep(timing.REACHED * max(1, view.run.shards / _AT_FULL_RATE))
        if leader.deposed:
            return
        # A copy that has gone back must not pass for sound until it has all that again.
        reached = Reached(
            {
                host: max(noted.copies.get(host, 0), min(leader.durable(host), leader.confirmed))
                for host in leader.placement.voters
            }
        )
        if reached != noted and leader.placement.floor and not view.problem:
            with trouble.catching(ControlUnavailable):
                if await view.note_reached(leader.shard, reached):
                    noted = reached
