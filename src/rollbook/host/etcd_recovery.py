"""An operator's way out when most of etcd's disks are lost: one that is left founds a cluster of one.

That disk has a member's data, or the copy that is kept while there is only one member.
"""

import shutil
import tempfile
from contextlib import aclosing
from pathlib import Path
from random import Random

from rollbook.adapters.control_store.control import recovered_marker
from rollbook.adapters.control_store.etcd_copy import CopyStore, copied_version, copy_file
from rollbook.adapters.control_store.etcd_peers import Peer, Peers
from rollbook.adapters.control_store.etcd_seen import last_seen
from rollbook.config import Config, ConfigError, tls
from rollbook.core.cluster.hosts import seat_alone
from rollbook.host.etcd_command import bootstrap_flags, standing_flags, version_of
from rollbook.host.etcd_import import import_marker
from rollbook.host.etcd_member import survivor_marker
from rollbook.host.etcd_seats import Seats
from rollbook.host.etcd_stand_in import has_data, set_data_aside
from rollbook.host.etcd_survivor import forget_the_others
from rollbook.host.machine import claim_dir, find_etcd
from rollbook.protocol.view import View
from rollbook.system.durable import write_private


async def recover_etcd(config: Config, host: str, *, accept_loss: bool) -> None:
    """Raises `ConfigError` unless this host's disk is the only way on. Its next start does the work."""
    if not config.etcd_members():
        raise ConfigError("rollbook runs no etcd for this cluster.")
    copied, seen = await copied_version(config, host), last_seen(config, host)
    if not (copied or has_data(config, host)):
        raise ConfigError(f"{config.host_dir(host)} has no etcd data. Run this on the host that has it.")
    with claim_dir(config.host_dir(host), "rollbook node") as lock:
        seats = Seats(config, host)
        async with aclosing(Peers(tls.for_etcd(config))) as peers:
            if await peers.those_in_quorum([*seats.others, *seats.elsewhere]):
                raise ConfigError("etcd has a quorum, and needs no recovering. Start this host's node.")
            unknown = [
                url
                for url, peer_url in seats.others.items()
                if await peers.state(url, peer_url) is not Peer.BLANK
            ]
        # A majority that came back with their disks would be a second cluster.
        if len(unknown) > max(1, len(seats.others) // 2):
            raise ConfigError(
                f"etcd at {' and '.join(unknown)} may still have data. Start a node there: with its disk, "
                "nothing needs recovering, and with an empty one, this command can go ahead."
            )
        # A member that lies beside a copy was joining or leaving, and may have had no vote.
        if accept_loss and copied and not (seen and seen.serial > copied.seen.serial):
            await _found_from_the_copy(config, host, seats)
        elif accept_loss:
            await _try_on_a_copy(config, host, lock)
            write_private(recovered_marker(config, host), b"0 %d" % (seen.recoveries + 1 if seen else 1))
            write_private(survivor_marker(config, host), b"")


async def _found_from_the_copy(config: Config, host: str, seats: Seats) -> None:
    """Safe to repeat. The change of seats also shows the old member's disk, should it return, to be old."""
    find_etcd()
    file = copy_file(config, host)
    async with aclosing(CopyStore(file)) as store:
        await (view := View(store, Random())).checkpoints()  # It raises if any record is damaged.
        run = (await view.update(lambda run, _: seat_alone(run, host))).run
    if has_data(config, host):
        set_data_aside(config, host)
    write_private(recovered_marker(config, host), b"%d %d" % (run.recoveries, run.recoveries))
    write_private(import_marker(config, host), bytes(file))
    seats.note(run)


async def _try_on_a_copy(config: Config, host: str, lock: int) -> None:
    """Only etcd can say whether its member had a vote yet. A try that fails spoils the data."""
    program, home = find_etcd(), config.host_dir(host)
    with tempfile.TemporaryDirectory(prefix="etcd.trial-", dir=home) as folder:
        data = shutil.copytree(home / "etcd", Path(folder) / "etcd")
        flags = bootstrap_flags("existing", {host: config.etcd_urls(host)[1]})
        command = [program, *standing_flags(config, host, data, version_of(program)), *flags]
        if await forget_the_others(config, command, data, lock) is not None:
            raise ConfigError(
                f"etcd cannot carry on alone from the disk of {host}: its member was still joining and had "
                "no vote, or its data is damaged. Nothing was changed. Recover from another member's disk, "
                "or load a checkpoint from an archive into a new cluster."
            )
