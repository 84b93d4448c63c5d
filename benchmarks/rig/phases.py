"""Where the time of a run of reopening.py went: when each host ended each phase, and what it did."""

import json
from collections import Counter, defaultdict
from statistics import median
from typing import NamedTuple

import numpy as np

from rig.agents import Call
from rig.checkouts import quantile_ms
from rig.figures import first_calls, is_replay
from rig.plan import Plan


class Phase(NamedTuple):
    began: float
    ends: dict[int, float]
    """By host."""
    work: Counter
    """Calls that each host had to move."""
    answered: float
    """When the trainer had its answer."""
    waits: list[float]
    """Of single calls."""

    def ended(self, share):
        return sorted(self.ends.values())[max(0, round(share * len(self.ends)) - 1)]


class Machine:
    def __init__(self, path):
        self.columns = {name: np.array(values) for name, values in json.loads(path.read_text()).items()}

    def spent(self, since, until):
        """How far each counter rose. `worker.count` and its like become seconds of such loops."""
        found = Counter(seconds=until - since)
        for name, values in self.columns.items():
            before, after = np.interp([since, until], self.columns["at"], values)
            found[name] = after * (until - since) if name.endswith(".count") else after - before
        return found


class Run:
    def __init__(self, folder):
        [trainer] = (json.loads(path.read_text()) for path in folder.rglob("trainer.json"))
        self.plan, self.done = Plan(**trainer["plan"]), defaultdict(list)
        self.times, self.host_at = self.plan.timetable(trainer["start"]), trainer["hosts"]
        for verb, *span in trainer["done"]:
            self.done[verb].append(span)
        every = (Call(*call) for path in folder.rglob("calls*.json") for call in json.loads(path.read_text()))
        self.calls = [call for call in every if not call.error]
        self.hosts = {int(path.parent.name[1:]): Machine(path) for path in folder.rglob("h*/samples.json")}
        self.agents = [Machine(path) for path in folder.rglob("samples-of-agents*.json")]
        self.reports = [
            (int(path.parent.name[1:]), began, ended)
            for path in folder.rglob("*.steps")
            for name, began, ended, _ in map(json.loads, path.open())
            if name == "w:report"
        ]

    def _phase(self, began, answered, moved, ends=()):
        """`moved` has each call, with when it stopped waiting."""
        last, work = defaultdict(float), Counter(self.host_at[call.host] for call, _ in moved)
        for host, at in [*ends, *((self.host_at[call.host], at) for call, at in moved)]:
            last[host] = max(last[host], at)
        return Phase(began, last, work, answered, [at - began for _, at in moved])

    def _reported(self, began, ended):
        return [(host, until) for host, since, until in self.reports if began <= since <= until <= ended]

    def phases(self):
        since, until = self.times.steady
        steady = [call for call in self.calls if since < call.came < until and not is_replay(call)]
        phase = self._phase(since, until, [(call, until) for call in steady])
        yield "steady", phase._replace(waits=[call.added_s for call in steady])
        for began, ended in self.done["prepare"]:
            yield "prepare", self._phase(began, ended, [], self._reported(began, ended))
        for began, ended in self.done["commit"]:
            met = [call for call in self.calls if call.sent < began < call.came and not is_replay(call)]
            moved = [(call, call.came) for call in met if call.made < began]
            moved += [(call, call.asked) for call in met if call.asked > began]
            yield "commit", self._phase(began, ended, moved, self._reported(began, ended))
        for _ in self.done["restore"]:
            firsts = first_calls(self.calls, began := self.times.resume).values()
            moved = [(call, call.came if is_replay(call) else call.asked) for call in firsts]
            yield "restore's first calls", self._phase(began, began, moved)

    def speeds(self):
        """Each host's calls a second of its workers' running, in the steady phase, against the median's."""
        phase = next(self.phases())[1]
        spent = {host: each.spent(*self.times.steady)["worker.running"] for host, each in self.hosts.items()}
        speeds = {host: phase.work[host] / seconds for host, seconds in spent.items()}
        return {host: speed / median(speeds.values()) for host, speed in speeds.items()}


def _loops(spent, kind):
    """Shares of the loops' time. A system call here is nearly always a socket's."""
    whole, kernel = spent[f"{kind}.count"] or 1, spent[f"{kind}.system"]
    running, ready = spent[f"{kind}.running"] / whole, spent[f"{kind}.ready"] / whole
    sending = running * kernel / (kernel + spent[f"{kind}.user"] or 1)
    shares = running - sending, sending, ready, 1 - running - ready
    return "computing {:.0%}, in the kernel {:.0%}, waiting for a core {:.0%}, asleep {:.0%}".format(*shares)


def _cores(spent):
    whole = sum(value for name, value in spent.items() if name.startswith("cpu.")) or 1
    idle, stolen = (spent["cpu.idle"] + spent["cpu.iowait"]) / whole, spent["cpu.steal"] / whole
    return f"busy {1 - idle - stolen:.0%}, stolen {stolen:.0%}"


def _devices(spent):
    def most(begins, ends):
        values = (v for name, v in spent.items() if name.startswith(begins) and name.endswith(ends))
        return max(values, default=0) / spent["seconds"]

    spent = Counter({name: value for name, value in spent.items() if not name.startswith("net.lo.")})
    network = f"{most('net.', '.in') / 1e6:.1f} MB/s in and {most('net.', '.out') / 1e6:.1f} out"
    return f"{network}, disk busy {most('disk.', '.busy'):.0%} at {most('disk.', '.out') / 1e6:.1f} MB/s"


def _total(counters):
    total = Counter()
    for each in counters:
        total.update(each)
    return total


def show(folder):
    run, kinds = Run(folder), defaultdict(list)
    for name, phase in run.phases():
        kinds[name] += [phase] * bool(phase.ends)
    speeds = run.speeds()
    print(f"Hosts' speeds against the median: {min(speeds.values()):.2f} to {max(speeds.values()):.2f}")
    for name, phases in kinds.items():
        if phases:
            print(f"\n{name}, {len(phases)} times. In ms, the median and the worst:")
            _show_phases(run, phases, speeds, has_end=name != "steady")
    _show_collections(folder, run)


def _show_collections(folder, run):
    took, seconds = defaultdict(list), run.times.stop - run.times.start
    for path in folder.rglob("collections.jsonl"):
        for kind, generation, began, ended in map(json.loads, path.open()):
            took[kind, generation] += [ended - began] * (run.times.start < began < run.times.stop)
    print(f"\nCollections of garbage that took over 5 ms, in {seconds:.0f} s on all hosts:")
    for (kind, generation), each in sorted(took.items()):
        spread = f"p50 {quantile_ms(each, 0.5):.0f} ms, worst {quantile_ms(each, 1):.0f}"
        print(f"  {kind}s, generation {generation}: {len(each)}, {spread}")


def _show_phases(run, phases, speeds, *, has_end):
    def both(values):
        return f"{1000 * median(values):.0f}, {1000 * max(values):.0f}"

    if has_end:
        for label, share in ("half of the hosts", 0.5), ("90%", 0.9), ("the last", 1):
            print(f"  {label} done:", both([each.ended(share) - each.began for each in phases]))
        print("  the trainer answered:", both([each.answered - each.began for each in phases]))
    if waits := [wait for each in phases for wait in each.waits]:
        took = f"p50 {quantile_ms(waits, 0.5):.0f}, p99 {quantile_ms(waits, 0.99):.0f}"
        print(f"  {len(waits) // len(phases)} calls: {took}")
    spans = [(each, each.began, each.ended(0.9)) for each in phases]
    hosts = _total(
        run.hosts[host].spent(since, min(end, until))
        for each, since, until in spans
        for host, end in each.ends.items()
    )
    agents = _total(machine.spent(since, until) for machine in run.agents for _, since, until in spans)
    print("  Until a host is done, or 90% are:")
    print(f"    workers: {_loops(hosts, 'worker')}\n    keepers: {_loops(hosts, 'keeper')}")
    print(f"    a host: {_cores(hosts)}, {_devices(hosts)}")
    print(f"    agents: {_loops(agents, 'other')}\n    their machine: {_cores(agents)}, {_devices(agents)}")
    for each in phases if has_end else ():
        host = max(each.ends, key=each.ends.get)
        spent = run.hosts[host].spent(each.began, each.ends[host])
        work = f", work {each.work[host] / (median(each.work.values()) or 1):.2f}" if each.work else ""
        print(
            f"  Last: h{host} at {1000 * (each.ends[host] - each.began):.0f}, speed {speeds[host]:.2f}{work},"
            f" {_cores(spent)}. Workers {_loops(spent, 'worker')}"
        )
