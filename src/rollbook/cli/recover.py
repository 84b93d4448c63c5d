"""`rollbook recover`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollbook.cli.connect import Exit, Json, fail
from rollbook.cli.output import print_json, working

if TYPE_CHECKING:
    from rollbook.config import Config


def recover(
    config: Annotated[Path, typer.Option(metavar="FILE", help="The cluster's TOML file.")],
    shard: Annotated[
        list[int] | None, typer.Option(metavar="N", help="Only this shard; repeatable.", show_default="all")
    ] = None,
    etcd: Annotated[
        str | None,
        typer.Option(
            metavar="HOST", help="Rebuild etcd from this host's disk. Run it there, with the node stopped."
        ),
    ] = None,
    accept_loss: Annotated[
        bool, typer.Option("--accept-loss", help="Go ahead. Without this, nothing is changed.")
    ] = False,
    as_json: Json = False,
) -> None:
    """Restart stalled shards from their best surviving copies, which may lose confirmed calls.

    A shard stalls when two of its three copies are gone, empty or damaged. Bring the hosts back if you
    can, since that loses nothing. After a recovery, restore a checkpoint: one that the loss touched is
    refused as `checkpoint_lost`. Exits 1 if any shard is left stalled.

    With --etcd, it is the control store that has lost two of its three disks.

    \b
    Examples:
      rollbook recover --config /etc/rollbook.toml
      rollbook recover --config /etc/rollbook.toml --shard 7 --accept-loss
      rollbook recover --config /etc/rollbook.toml --etcd policy2 --accept-loss
    """
    import asyncio

    from rollbook.config import ConfigError, load
    from rollbook.protocol.ports import ControlUnavailable

    if etcd and shard:
        raise typer.BadParameter("Recover etcd first, and then the shards.", param_hint="--shard")
    try:
        if etcd:
            done = asyncio.run(_recover_etcd(load(config), etcd, accept_loss, as_json))
        else:
            with working("Asking the keepers"):
                done = asyncio.run(_recover(load(config), shard, accept_loss, as_json))
    except (ConfigError, ControlUnavailable) as error:
        fail(f"rollbook recover: {error}", Exit.FAILED)
    raise typer.Exit(0 if done else Exit.FAILED)


async def _recover_etcd(config: "Config", host: str, accept_loss: bool, as_json: bool) -> bool:
    from rollbook.host.etcd_recovery import recover_etcd

    await recover_etcd(config, host, accept_loss=accept_loss)
    if as_json:
        print_json({"etcd": host, "recovered": accept_loss})
    elif accept_loss:
        typer.echo(f"Start the node on {host}. etcd carries on from its disk, and the other members join it.")
    else:
        typer.echo(f"With --accept-loss, etcd would carry on from the disk of {host}, which may lack writes.")
    return accept_loss


async def _recover(config: "Config", shards: list[int] | None, accept_loss: bool, as_json: bool) -> bool:
    from rollbook.protocol.control import recovery
    from rollbook.protocol.waiting import every
    from rollbook.server.launch import open_process

    async with open_process(config, "operator") as process:
        await process.view.read()
        await process.view.refresh()
        known = range(process.view.run.shards)
        if any(shard not in known for shard in shards or ()):
            raise typer.BadParameter(f"The shards are 0 to {known[-1]}.", param_hint="--shard")
        stalls = [s for s in await every(recovery.find_stall(process, n) for n in shards or known) if s]
        left = 0
        for stall in stalls:
            recovered = bool(stall.survivor and accept_loss and await recovery.recover(process, stall))
            left += not recovered
            if recovered:
                outcome = f"It carries on from the copy on {stall.survivor}, once a second host has that."
            elif stall.awaited:
                outcome = (
                    f"A better copy may be on {', '.join(stall.awaited)}. Run this again once that has "
                    "started, with an empty disk if its own is lost."
                )
            elif not stall.survivor:
                outcome = "No host with a copy is running. Start one, with an empty disk if need be."
            elif accept_loss:
                outcome = "It changed meanwhile, so it was left alone. Run this again."
            else:
                outcome = f"With --accept-loss, it would carry on from the copy on {stall.survivor}."
            if as_json:
                facts = {"shard": stall.shard, "why": stall.why, "survivor": stall.survivor}
                print_json(facts | {"recovered": recovered, "outcome": outcome})
            else:
                typer.echo(f"Shard {stall.shard} is stalled: {stall.why}. {outcome}")
        if not stalls and not as_json:
            typer.echo("No shard needs recovering.")
        return not left
