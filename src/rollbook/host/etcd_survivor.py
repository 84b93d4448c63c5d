"""Making a cluster of one from the data of an etcd member whose fellows are lost."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from rollbook.config import Config, http_url
from rollbook.host.etcd_command import environment
from rollbook.host.etcd_log import commit_all
from rollbook.host.local_config import LOOPBACK
from rollbook.host.process import child
from rollbook.system import paths

_POLL_S = 0.1
_SNAPSHOT_NOTED_S = 2.0
"""A snapshot counts only once etcd's log names it, which takes one more sync."""
_STOP_GRACE_S = 1.0


async def forget_the_others(config: Config, command: Sequence[str], data: Path, lock: int) -> int | None:
    """Runs etcd where no member can join it, so that this is safe to repeat. An exit code is a failure.

    It runs until it has a new snapshot, so that members which join are given its database. They must not
    replay its log, whose end etcd may drop here even if the database has those writes.
    """
    commit_all(data)
    folder = data / "member" / "snap"
    earlier = set(paths.inside(folder, "*.snap"))
    hidden = http_url((LOOPBACK, 0), tls=bool(config.certificates))
    command = [*command, "--force-new-cluster", "--snapshot-count=1", f"--listen-client-urls={hidden}"]
    async with child(command, grace_s=_STOP_GRACE_S, pass_fds=[lock], env=environment()) as etcd:
        while etcd.returncode is None and set(paths.inside(folder, "*.snap")) <= earlier:
            await asyncio.sleep(_POLL_S)
        await asyncio.sleep(_SNAPSHOT_NOTED_S)
        return etcd.returncode
