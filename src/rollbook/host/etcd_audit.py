"""Finding out that an etcd member is damaged, or holds something else than the others.

A reader passes over a damaged value, but the member would keep it, and hand it to each one that joins.
etcd's own hash of its keys is of no use here, since the gateway of 3.4 does not serve it.
"""

import math
from contextlib import aclosing
from random import Random
from typing import NamedTuple

from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.etcd_peers import Peers
from rollbook.config import Config, tls
from rollbook.core.cluster.placement import Placement
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.protocol.ports import ControlDamaged
from rollbook.protocol.view import View
from rollbook.protocol.waiting import now

EVERY_S = 300.0
RETRY_S = 5.0


class Contents(NamedTuple):
    run: Run
    placements: list[Placement]
    checkpoints: list[Checkpoint]


async def contents(config: Config, url: str) -> Contents | None:
    """None if that member fails a checksum, or lacks a checkpoint's record."""
    store = EtcdStore([url], config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))
    async with aclosing(store):
        try:
            await (view := View(store, Random())).refresh()
            # Records of format 1 are costly to read.
            return Contents(
                view.run, view.placements, await view.checkpoints() if view.run.format > 1 else []
            )
        except ControlDamaged:
            return None


class Audit:
    def __init__(self, config: Config, peers: Peers, url: str) -> None:
        self._config = config
        self._peers = peers
        self._url = url
        self._due = -math.inf

    async def outvoted(self, others: list[str]) -> bool:
        """This member is read between the others. If they agree, nothing was written meanwhile."""
        if now() < self._due or len(others) < 2:
            return False
        self._due = now() + RETRY_S
        if await self._peers.those_in_quorum(others) != others:
            return False
        before, own, *after = [
            await contents(self._config, url) for url in (others[0], self._url, *others[1:])
        ]
        if not before or any(each != before for each in after):
            return False
        self._due = now() + EVERY_S
        return own != before
