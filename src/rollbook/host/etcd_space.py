"""Getting this host's etcd member out of its quota alarm, which never clears by itself.

etcd's file does not shrink when keys are replaced or deleted. So history is dropped, the file is written
afresh, and the alarm is cleared. A member whose file is still too large raises it again, and does the same.
"""

import logging
import math

from rollbook.adapters.control_store.etcd_peers import ASK_LIMIT_S, CHANGE_LIMIT_S, Peers
from rollbook.core.limits import MIB
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.waiting import now

log = logging.getLogger(__name__)

REWRITE_LIMIT_S = 120.0
REST_S = 30.0
"""The member answers nothing while its file is written, so that must not be all that it does."""


class Space:
    def __init__(self, peers: Peers, url: str) -> None:
        self._peers = peers
        self._url = url
        self._resting_until = -math.inf

    async def reclaim(self) -> None:
        """Does nothing unless the alarm is on."""
        post, url = self._peers.post, self._url
        before = await post(url, "maintenance/status", {}, ASK_LIMIT_S)
        if now() < self._resting_until or not any("NOSPACE" in each for each in before.get("errors", [])):
            return
        self._resting_until = now() + REST_S
        log.warning("etcd has reached its quota at %d MiB. Making room.", int(before["dbSize"]) // MIB)
        try:
            history = {"revision": before["header"]["revision"], "physical": True}
            await post(url, "kv/compaction", history, REWRITE_LIMIT_S)
        except ControlUnavailable as error:
            log.info("etcd's history was not dropped, perhaps because that has just been done: %s", error)
        await post(url, "maintenance/defragment", {}, REWRITE_LIMIT_S)
        # One may name a member that has since been replaced.
        for each in (await post(url, "maintenance/alarm", {}, CHANGE_LIMIT_S)).get("alarms", []):
            if each["alarm"] == "NOSPACE":
                await post(url, "maintenance/alarm", each | {"action": "DEACTIVATE"}, CHANGE_LIMIT_S)
        after = await post(url, "maintenance/status", {}, ASK_LIMIT_S)
        log.info("etcd is now %d MiB, and its alarm is cleared.", int(after["dbSize"]) // MIB)
