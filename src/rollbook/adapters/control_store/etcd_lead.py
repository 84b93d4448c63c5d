"""Moving etcd's lead off a quarantined host, since every step of a checkpoint waits for that member."""

import asyncio
import logging
import random
from contextlib import aclosing, suppress
from typing import NoReturn

from rollbook.adapters.control_store.etcd_peers import CHANGE_LIMIT_S, Peers
from rollbook.config import Config, tls
from rollbook.core.cluster import quarantine
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process

logger = logging.getLogger(__name__)

_LOOK_S = 2.0


async def keep_lead_sound(config: Config, process: Process) -> NoReturn:
    """The first worker that serves does it."""
    view = process.view

    def unfit() -> set[str]:
        run = view.run
        mine = run.quarantined and process.name == min(quarantine.serving(run), default=None)
        return quarantine.hosts_out(run).intersection(run.seats) if mine else set()

    def url_of(host: str) -> str:
        return config.etcd_urls(host, (config.sites() | view.run.sites)[host])[0]

    async def move(peers: Peers, out: set[str]) -> None:
        fit = [host for host in view.run.seats if host not in out]
        if not (successors := await peers.those_in_quorum(list(map(url_of, fit)))):
            return
        status = await peers.post(
            successor := random.choice(successors), "maintenance/status", {}, CHANGE_LIMIT_S
        )
        for member in await peers.members(successor):
            if member["ID"] == status.get("leader") and member.get("name") in out:
                target = {"targetID": status["header"]["member_id"]}
                await peers.post(
                    url_of(member["name"]), "maintenance/transfer-leadership", target, CHANGE_LIMIT_S
                )
                logger.info("Moved etcd's lead off %s, which is quarantined.", member["name"])

    while True:
        await view.changed.until(unfit)
        async with aclosing(Peers(tls.for_etcd(config))) as peers:
            while out := unfit():
                with suppress(ControlUnavailable):
                    await move(peers, out)
                await asyncio.sleep(_LOOK_S)
