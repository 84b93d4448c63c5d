"""What a cluster that is laid out as its file says survives. `rollbook status` says what it survives now."""

from rollbook.common.racks import ENOUGH, Racks
from rollbook.config import Config
from rollbook.core.cluster.placement import COPIES
from rollbook.doctor.finding import Check, Finding

_UNEVEN = 2
"""A host with this many times the average number of copies is worth a warning."""


def survives(config: Config) -> Finding:
    hosts, named = [host.name for host in config.hosts], config.racks()
    groups = Racks(hosts, named).groups
    check = Check("layout", f"{len(hosts)} hosts")
    if len(hosts) < COPIES:
        found = "With under three hosts, the loss of one stops the cluster."
        return check.warn(found, "Use three or more for a run that matters.")
    only_a_host = "It survives the loss of any host, but not of a rack"
    if not named and (config.on_loopback or len(hosts) == COPIES):
        return check.ok("It survives the loss of any host.")
    if unnamed := [host for host in hosts if host not in named]:
        who = f"{', '.join(unnamed)} name none" if named else "no host names one"
        advice = "Give each host a `rack`: the same for hosts that share a switch, a power feed or a zone."
        return check.warn(f"{only_a_host}, since {who}.", advice)
    if len(groups) < ENOUGH:
        return check.warn(f"{only_a_host}: there are only {len(groups)}.", "Use three racks or more.")
    found = f"It survives the loss of any of its {len(groups)} racks"
    found += ", if your etcd does." if config.etcd else "."
    # The largest racks have one copy of every shard at most, and the rest share what is left.
    sizes, copies = sorted(map(len, groups.values())), COPIES
    while sizes[-1] * copies > sum(sizes):
        sizes, copies = sizes[:-1], copies - 1
    if (times := copies / sum(sizes) * len(hosts) / COPIES) >= _UNEVEN:
        smallest = min(groups, key=lambda rack: len(groups[rack]))
        uneven = f"But each host of rack {smallest} stores {times:.1f} times the average."
        return check.warn(f"{found} {uneven}", "Make the racks more alike in size.")
    return check.ok(found)
