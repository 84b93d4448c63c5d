"""How long calls wait under one strain: slow rounds, stray rollouts, restarts, a slow host or a lost rack.

    python benchmarks/strains.py slow-rounds ../old

It needs root, five idle cores, `etcd`, `ip`, `nft`, `cc` and cgroups of version 1. It checks no promise.
A wait is one leg of a call, to the model or back, in seconds.
"""

import argparse
import json
import math
import random
import signal
import sys
import time
from functools import partial

from rig.fleet import Fleet, quantile

STRAINS = {}


def strain(function):
    STRAINS[function.__name__.replace("_", "-")] = function
    return function


def span(fleet, seconds):
    began = fleet.now()
    time.sleep(seconds)
    return began, fleet.now()


def two_busy_shards(fleet, scale):
    """Each has its load at 100,000 rollouts: 200 calls a second of 250 KB, from four workers."""
    fleet.play(int(3200 * scale), ramp_s=14, first=("scatter", 0, 4))


def syncs_take(fleet, seconds):
    for host in fleet.hosts:
        host.syncs_take(seconds)


@strain
def slow_rounds(open_fleet, scale):
    """Syncs of 0.11 s make a round take about 0.2 s, as it does between busy hosts."""
    with open_fleet(hosts=3, racks=0, cores=0, workers=12, shards=2, kb=250) as fleet:
        two_busy_shards(fleet, scale)
        spans = {"calm": span(fleet, 5)}
        syncs_take(fleet, 0.11)
        spans |= {"slow, at first": span(fleet, 6), "slow": span(fleet, 12)}
        fleet.checkpoint(hold_s=6, after_s=2)
        report(fleet, spans | {"after the pause": span(fleet, 8)})


@strain
def strays(open_fleet, scale):
    """One rollout in five goes to any of 66 workers, as after a failover. Syncs take 30 ms."""
    with open_fleet(hosts=3, racks=0, cores=0, workers=22, shards=2, kb=250) as fleet:
        two_busy_shards(fleet, scale)
        syncs_take(fleet, 0.03)
        spans = {"at home": span(fleet, 6)}
        fleet.order("scatter", 0.2, 4)
        time.sleep(5)
        spans["scattered"] = span(fleet, 15)
        fleet.checkpoint(hold_s=5, after_s=5)
        report(fleet, spans)


def restarts(open_fleet, scale, restart):
    with open_fleet(hosts=6, racks=3, drain_s=5) as fleet:
        fleet.play(int(2400 * scale), first=("patient",))
        spans, began = {"calm": span(fleet, 5)}, fleet.now()
        for host in fleet.hosts[1:4]:
            fleet.mark(f"restarting {host.name}")
            restart(host)
            while fleet.health[host.number] or not fleet.whole():
                time.sleep(0.5)
        report(fleet, spans | {"three restarts": (began, span(fleet, 2)[1])})


@strain
def restart(open_fleet, scale):
    """Three hosts in turn, in place. Their drains are short, so they cut the longer calls."""
    restarts(open_fleet, scale, lambda host: host.restart())


@strain
def stop_and_start(open_fleet, scale):
    """The same, with SIGTERM and a new node."""

    def stop_and_start(host):
        host.node.terminate()
        host.node.wait()
        host.start()
        time.sleep(1)

    restarts(open_fleet, scale, stop_and_start)


@strain
def slow_host(open_fleet, scale):
    """One host of six loses two thirds of its quota for good."""
    with open_fleet(hosts=6, racks=3, cores=0.6) as fleet:
        fleet.play(int(3000 * scale))
        spans = {"calm": span(fleet, 5)}
        fleet.hosts[3].limit(fleet.cores / 3)
        report(fleet, spans | {"the first 25 s": span(fleet, 25), "later": span(fleet, 45)})


@strain
def slow_spells(open_fleet, scale):
    """Six hosts are 70% busy. One has a third of its speed for a minute, and then each is slow in turn."""
    with open_fleet(hosts=6, racks=3, cores=0.8, kb=250) as fleet:
        fleet.play(int(2400 * scale), ramp_s=12)
        fleet.cores = sum(fleet.busy(fleet.now() - 4, fleet.now() - 1)) / 6 / 0.7
        for host in fleet.hosts:
            host.limit(fleet.cores)
        spans, rng = {"calm": span(fleet, 6)}, random.Random(0)
        fleet.hosts[3].limit(fleet.cores / 3)
        spans |= {"one is slow": span(fleet, 25), "later": span(fleet, 10)}
        fleet.checkpoint(hold_s=6, after_s=0)
        spans["after a pause"], began = span(fleet, 12), fleet.now()

        def take_turns():
            for _ in range(16):
                for host in fleet.hosts:
                    host.limit(fleet.cores * (rng.uniform(0.4, 0.8) if rng.random() < 0.25 else 1))
                time.sleep(2.5)

        turns = fleet.beside(take_turns)
        time.sleep(18)
        fleet.checkpoint(hold_s=6, after_s=0)
        turns.join()
        report(fleet, spans | {"all in turn": (began, fleet.now())})


@strain
def uneven(open_fleet, scale):
    """Half of the hosts have half the quota, and together they are 70% busy. A first save then runs."""
    with open_fleet(hosts=6, racks=3, cores=0.8, kb=250) as fleet:
        fleet.play(int(2400 * scale))
        fleet.cores = sum(fleet.busy(fleet.now() - 5, fleet.now() - 1)) / 4.5 / 0.7
        for host in fleet.hosts:
            host.limit(fleet.cores / (1 + host.number % 2))
        spans = {"at first": span(fleet, 10), "steady": span(fleet, 25)}
        unsaved, began = fleet.checkpoint(hold_s=2, after_s=4), fleet.now()
        fleet.save(unsaved)
        report(fleet, spans | {"the save": (began, span(fleet, 1)[1])})


def with_two_slower_hosts(fleet, scale):
    fleet.play(int(2400 * scale), ramp_s=12)
    fleet.cores = min(0.9, sum(fleet.busy(fleet.now() - 4, fleet.now() - 1)) / 6 / 0.55)
    for host in fleet.hosts:
        host.limit(fleet.cores * {2: 0.7, 4: 0.8}.get(host.number, 1))


@strain
def lost_rack(open_fleet, scale):
    """Two hosts of six are slower. A rack is cut off, so every shard has two copies, beside a first save."""
    with open_fleet(hosts=6, racks=3, cores=0.7, kb=250) as fleet:
        with_two_slower_hosts(fleet, scale)
        unsaved = fleet.checkpoint(hold_s=1, after_s=2)
        spans = {"calm": span(fleet, 3)}
        fleet.cut_off(fleet.rack(0))
        loss = span(fleet, 6)
        saving = fleet.beside(fleet.save, unsaved)
        spans["the minute after"] = minute = loss[0], span(fleet, 54)[1]
        saving.join()
        fleet.layout()
        fleet.checkpoint(hold_s=1, after_s=0)
        report(fleet, spans)
        moved = {call.slot for call in fleet.calls() if call.error == "connection"}
        fleet.figures("other racks' agents", *minute, lambda call: call.slot not in moved)


def one_rack_of_four(open_fleet, scale, busy, *, saves):
    """It needs eight cores. It ends with a summary, whose waits are those of the other racks' agents."""
    with open_fleet(hosts=8, racks=4, cores=0, kb=250) as fleet:
        fleet.play(int(3600 * scale), ramp_s=9)
        fleet.cores = sum(fleet.busy(fleet.now() - 4, fleet.now() - 1)) / 8 / busy
        for host in fleet.hosts:
            host.limit(fleet.cores * {2: 0.85, 5: 1.15}.get(host.number, 1))
        calm = span(fleet, 4)
        unsaved = fleet.checkpoint(hold_s=2, after_s=3)
        lost, fleet.avoid = fleet.cut_off(fleet.rack(0)), (0, 1)
        if saves:
            fleet.beside(fleet.save, unsaved)
        time.sleep(27)
        fleet.checkpoint(hold_s=2, after_s=2)
        report(fleet, {"calm": calm})
        moved = {call.slot for call in fleet.calls() if call.error == "connection"}

        def p99(since, until, *, of_moved=False):
            return f"{quantile(fleet.waits(since, until, lambda c: (c.slot in moved) == of_moved), 0.99):.2f}"

        def cost(since, until):
            rate = sum(not c.error and since < c.came < until for c in fleet.calls()) / (until - since)
            ms = (1000 * sum(fleet.busy(since, until, each)[2:]) / rate for each in ("all", "w0", "k0"))
            return "/".join(f"{each:.1f}" for each in ms)

        steps = [(lost + at, lost + at + 3) for at in range(0, 27, 3)]
        print(f"p99: calm {p99(*calm)}, after {p99(lost, lost + 27)}, by 3 s", *(p99(*at) for at in steps))
        print(
            "the lost rack's own p99", p99(lost, lost + 27, of_moved=True), dict(fleet.errors(lost, math.inf))
        )
        print("survivors' ms a call, all/worker/keeper:", cost(*calm), "then", cost(lost + 15, lost + 27))
        late = fleet.waits(lost + 15, lost + 27)
        print(
            f"then p50 {quantile(late, 0.5):.2f}, busy%",
            *(f"{100 * each / fleet.cores:.0f}" for each in fleet.busy(lost + 15, lost + 27)[2:]),
        )
        for number, (began, prepared, released, ended) in enumerate(fleet.pauses):
            steps_s = f"prepare {prepared - began:.2f}, commit {ended - released:.2f}"
            print(f"stall {fleet.stall(number):.2f} ({steps_s})")
        print(*(what[:40] for _, what in fleet.marks if what.startswith("saved")))


@strain
def roomy_racks(open_fleet, scale):
    """Eight hosts are 55% busy. A rack of two is cut off as a first save begins."""
    one_rack_of_four(open_fleet, scale, 0.55, saves=True)


@strain
def full_racks(open_fleet, scale):
    """The same at 75%. A call costs less on a busier host, so the survivors come to about 80%."""
    one_rack_of_four(open_fleet, scale, 0.75, saves=True)


@strain
def overfull_racks(open_fleet, scale):
    """The same with so little CPU that the survivors have none to spare."""
    one_rack_of_four(open_fleet, scale, 0.95, saves=True)


@strain
def overfull_racks_unsaved(open_fleet, scale):
    """The same with no save."""
    one_rack_of_four(open_fleet, scale, 0.95, saves=False)


@strain
def returning_rack(open_fleet, scale):
    """The same rack comes back after 40 s, and its copies are filled."""
    with open_fleet(hosts=6, racks=3, cores=0.7, kb=250) as fleet:
        with_two_slower_hosts(fleet, scale)
        fleet.cut_off(fleet.rack(0))
        spans = {"its loss": span(fleet, 25), "without it": span(fleet, 15)}
        fleet.mend()
        spans["its return"] = span(fleet, 25)
        fleet.layout()
        report(fleet, spans)


def report(fleet, spans):
    time.sleep(3)  # For the calls that are still open.
    fleet.chronicle(20)
    for name, (since, until) in spans.items():
        fleet.figures(name, since, until)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("strain", choices=STRAINS)
    parser.add_argument("checkout", nargs="?", default=".", help="a folder with src/")
    parser.add_argument("--scale", type=float, default=1, help="times the usual number of rollouts")
    parser.add_argument("--logs", help="a folder for the hosts' logs")
    parser.add_argument("--settings", type=json.loads, default={}, help="for the cluster's file, as JSON")
    given = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    STRAINS[given.strain](partial(Fleet, given.checkout, given.logs, **given.settings), given.scale)
