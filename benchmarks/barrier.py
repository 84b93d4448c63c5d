"""Times the barrier alone: checkpoints and restores of a cluster that serves no calls.

    python benchmarks/barrier.py --hosts 16 --workers 64      1,024 workers, packed into a few processes
    python benchmarks/barrier.py --config rollbook.toml       a cluster that is already running

Packed workers and keepers are the real ones, each with its own sockets and control-store client. Only the
event loops are shared, so a figure includes waiting for neighbours that would have their own cores.
"""

import argparse
import asyncio
import json
import logging
import os
import secrets
import statistics
import sys
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack, suppress
from itertools import product
from pathlib import Path
from random import Random

import msgspec
import uvloop

from rollbook.adapters.control_store.control import joining_marker, open_control
from rollbook.adapters.net.keeper_port import bind
from rollbook.client import AsyncRollbook
from rollbook.config import Config, Host, load
from rollbook.core.cluster.placement import Share
from rollbook.drill import processes
from rollbook.host import certificates, machine
from rollbook.host.etcd_member import Member
from rollbook.host.process import child, keep_running, run_until_signalled
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.server import keeper, worker
from rollbook.server.launch import launch

IDLE_S = 10


def lay_out(folder, args):
    hosts = [
        Host(f"h{i}", "127.0.0.1", args.port + i * (2 * args.workers + 3), str(folder / f"h{i}"))
        for i in range(args.hosts)
    ]
    config = Config(
        token=secrets.token_hex(16),
        hosts=hosts,
        upstreams=[f"http://127.0.0.1:{args.port - 1}/v1"],
        workers=args.workers,
        shards=args.shards,
        listen="127.0.0.1",
        control=args.control,
        sqlite=str(folder / "control.db") if args.control == "sqlite" else None,
        certificates=str(folder / "tls"),
        encrypt_loopback=not args.plain,
    )
    certificates.issue(config)
    for host in hosts:
        machine.require_free_ports(
            config.listen, machine.host_ports(config, host.name), "Give another --port."
        )
        Path(host.dir).mkdir()
    (folder / "rollbook.toml").write_bytes(msgspec.toml.encode(config))
    return config


def play(stagger_s, role, path, *hosts):
    """One process of a packed cluster."""
    config = load(Path(path))
    if role == "etcd":
        joining_marker(config, hosts[0]).touch()
        with machine.claim_dir(config.host_dir(hosts[0]), "etcd") as lock:
            run_until_signalled(keep_running("etcd", Member(config, hosts[0], machine.find_etcd(), lock).run))
        return

    async def start_worker(turn, host, index):
        await asyncio.sleep(turn * stagger_s)
        await worker.serve(config, host, index)

    async def serve():
        if role == "keepers":
            await asyncio.gather(*(keeper.serve(config, host, Share(), bind(config, host)) for host in hosts))
        else:
            workers = enumerate(product(hosts, range(config.workers)))
            await asyncio.gather(*(start_worker(turn, *each) for turn, each in workers))

    launch(role, config, serve())


async def start_packed(stack, args):
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="rollbook-barrier-")))
    config = lay_out(folder, args)
    names = [host.name for host in config.hosts]
    parts = [("etcd", [host]) for host in config.etcd_members()]
    for role, count in (("keepers", args.keeper_processes), ("workers", args.worker_processes)):
        parts += [(role, names[first::count]) for first in range(min(count, len(names)))]
    log = stack.enter_context(args.log.open("wb"))
    for role, hosts in parts:
        command = [
            sys.executable,
            __file__,
            "--play",
            role,
            str(folder / "rollbook.toml"),
            *hosts,
            f"--stagger={args.stagger}",
        ]
        await stack.enter_async_context(child(command, grace_s=1, own_group=True, stderr=log))
    return config


def cpu_s():
    """Of this process's children and theirs, by role."""
    running, spent = {each.pid: each for each in processes.running()}, Counter()
    for each in running.values():
        parent = running.get(each.parent)
        if each.parent == os.getpid():
            spent[each.command[3].replace("etcd", "control")] += each.cpu_s
        elif parent and parent.parent == os.getpid():
            spent["control"] += each.cpu_s
    return spent


async def until_whole(config):
    async with open_control(config) as store:
        view = View(store, Random())
        while len(view.run.roster) < len(config.hosts) * config.workers or not all(
            placement.floor for placement in view.placements
        ):
            await asyncio.sleep(0.2)
            with suppress(ControlUnavailable):
                await view.refresh()


async def timed(work):
    began = time.perf_counter()
    result = await work
    return result, 1000 * (time.perf_counter() - began)


def spread(values):
    return {"median": round(statistics.median(values), 1), "worst": round(max(values), 1)}


async def checkpoints(books, args):
    """Each is asked of another worker."""
    prepares, commits, run = [], [], secrets.token_hex(4)
    for number in range(args.checkpoints):
        book, name = books[number % len(books)], f"barrier-{run}-{number}"
        if not args.cold:  # A worker that serves calls is connected to every keeper.
            await anext(aiter(book.calls()), None)
        prepared, prepare_ms = await timed(book.prepare(name, only_each=args.going_on))
        await asyncio.sleep(args.hold)
        _, commit_ms = await timed(book.commit(name, epoch=prepared.epoch, wait=not args.going_on))
        if args.going_on:
            await book.commit(name, epoch=prepared.epoch)
        prepares.append(prepare_ms)
        commits.append(commit_ms)
        await asyncio.sleep(args.gap)
    both = [*map(sum, zip(prepares, commits, strict=True))]
    return name, {"prepare_ms": spread(prepares), "commit_ms": spread(commits), "both_ms": spread(both)}


async def statuses(books):
    """Each worker's first, and its second."""
    for book in books:
        for which in ("first", "second"):
            status, ms = await timed(book.status())
            reporting = sum(each.state != "missing" for each in status.workers)
            sound = sum(not each.problem for each in status.shards)
            print(json.dumps({"status": which, "ms": round(ms), "reporting": reporting, "sound": sound}))


async def measure(args):
    async with AsyncExitStack() as stack:
        began = time.monotonic()
        config = load(args.config) if args.config else await start_packed(stack, args)
        urls = [config.worker_urls(host.name)[i] for i in range(config.workers) for host in config.hosts]
        ca = config.https_folder and Path(config.https_folder) / "ca.pem"
        books = [AsyncRollbook(url, config.token, ca=ca) for url in urls[: args.askers or args.checkpoints]]
        await asyncio.wait_for(until_whole(config), args.patience)
        figures = {"workers": len(urls), "control": config.control, "hold_s": args.hold}
        figures["start_s"] = round(time.monotonic() - began, 1)

        before = cpu_s()
        await asyncio.sleep(IDLE_S)
        figures["idle_cores"] = {role: round(s / IDLE_S, 2) for role, s in (cpu_s() - before).items()}
        figures["load"] = round(os.getloadavg()[0], 1)
        if args.status:
            await statuses(books)
            return
        name, times = await checkpoints(books, args)
        timeline, restores = (await books[-1].get_checkpoint(name)).timeline, []
        for _ in range(3):
            timeline, restore_ms = await timed(books[-1].restore(name, from_timeline=timeline))
            restores.append(restore_ms)
            await asyncio.sleep(args.gap)
        print(json.dumps(figures | times | {"restore_ms": spread(restores)}))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--config", type=Path, help="Use this running cluster. Its run is restored three times."
    )
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--workers", type=int, default=4, help="On each host.")
    parser.add_argument("--shards", type=int, help="By default, as in any new cluster.")
    parser.add_argument("--control", choices=("etcd", "sqlite"), default="etcd")
    parser.add_argument("--worker-processes", type=int, default=4)
    parser.add_argument("--keeper-processes", type=int, default=4)
    parser.add_argument(
        "--stagger",
        type=float,
        default=0.15,
        help="Seconds between workers that share a core for handshakes.",
    )
    parser.add_argument("--plain", action="store_true", help="No TLS among workers and keepers.")
    parser.add_argument("--port", type=int, default=2500, help="The first of the packed cluster's ports.")
    parser.add_argument("--checkpoints", type=int, default=20)
    parser.add_argument("--askers", type=int, help="How many workers take turns. A trainer keeps to one.")
    parser.add_argument("--rounds", action="store_true", help="Print where each request's time went.")
    parser.add_argument("--hold", type=float, default=0, help="Seconds from prepare to commit.")
    parser.add_argument("--going-on", action="store_true", help="As `Runner` does: `only_each`, no waiting.")
    parser.add_argument("--gap", type=float, default=1, help="Seconds between checkpoints.")
    parser.add_argument("--cold", action="store_true", help="Ask workers that have no connections yet.")
    parser.add_argument("--status", action="store_true", help="Time statuses in place of checkpoints.")
    parser.add_argument("--patience", type=float, default=300, help="Seconds for every worker to join.")
    parser.add_argument("--log", type=Path, default=Path(os.devnull), help="For the packed cluster's log.")
    parser.add_argument("--play", nargs="+", help=argparse.SUPPRESS)
    args = parser.parse_args()
    machine.raise_open_file_limit()
    if args.rounds:
        (timing := logging.getLogger("rollbook.timing")).setLevel(logging.DEBUG)
        timing.addHandler(logging.StreamHandler())
    if args.play:
        play(args.stagger, *args.play)
    else:
        uvloop.run(measure(args))


if __name__ == "__main__":
    main()
