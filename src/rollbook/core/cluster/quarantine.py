"""Keeping a slow or flapping worker out of the roster, so that it costs no more than a dead one.

    serving --slow, lost twice, or by hand--> quarantined --steady for long, needed, or by hand--> serving

The record only forbids joining. A worker stops counting as any other does, by leaving the roster, and the
shards then fence it. So a wrong verdict costs some capacity and retries, never a right answer.
"""

from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from rollbook.core.call import Incarnation
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.placement import Placement, host_of
from rollbook.core.cluster.run import Change, Conduct, Quarantine, Run
from rollbook.core.errors import ApiError

USUAL_S = 30.0
"""How long a worker must be steady to end its first quarantine. The next two are multiples of that."""
_REMEMBERED, _LONGEST = 20, 32
_LONGEST_FIRST = 3
"""Two losses may be chance. An SDK with one URL has retries for two minutes, and so outlives this."""
_OVER_GAP = 1.5
"""A flapping worker stays out for this many times its last good spell, so that its next flap finds it out."""


def serving(run: Run) -> list[str]:
    return [worker for worker in run.roster if not run.keeps_out(worker)]


def hosts_out(run: Run) -> set[str]:
    """One bad worker among sound ones says nothing of its host."""
    return set(map(host_of, run.quarantined)).difference(map(host_of, serving(run)))


def yields(run: Run, placement: Placement, host: str) -> bool:
    """Whether this host should leave the shard's lead to another voter."""
    if not run.quarantined or host not in (out := hosts_out(run)):
        return False
    return any(voter not in out and voter != placement.leaving for voter in placement.voters)


def _wanted(run: Run) -> int:
    """How many workers the cluster should have. Every host runs the same number."""
    known = {*run.roster, *(name for name in run.quarantined if name != host_of(name))}
    return len(run.hosts) * max(Counter(map(host_of, known)).values(), default=1)


def short_handed(run: Run) -> bool:
    """Under half of the workers serve, so a bad one is better than none."""
    return 2 * len(serving(run)) < _wanted(run)


def _affordable(run: Run) -> bool:
    automatic = sum(each.reason != "operator" for each in run.quarantined.values())
    return 3 * automatic <= _wanted(run) and not short_handed(run)


def _recalled(run: Run, at: float, base_s: float) -> dict[str, Conduct]:
    return {
        worker: each
        for worker, each in run.conduct.items()
        if worker in run.quarantined or abs(at - each.at) < _REMEMBERED * base_s
    }


def _confined(run: Run, worker: str, case: Quarantine, base_s: float) -> Run:
    """Each time is twice as long as the last."""
    times = run.conduct.get(worker, Conduct(case.since)).quarantines + 1
    longest_s = (_LONGEST if times > 1 else _LONGEST_FIRST) * base_s
    steady_s = min(max(base_s * 2 ** min(times - 1, 16), case.steady_s or 0), longest_s)
    return replace(
        run,
        quarantined=run.quarantined | {worker: replace(case, steady_s=steady_s, times=times)},
        conduct=run.conduct | {worker: Conduct(case.since, quarantines=times)},
    )


def evict(run: Run, lost: Incarnation, how: str, at: float, base_s: float) -> Change | None:
    """Also counts the loss against the worker. The second puts it in quarantine.

    A restart is often the cure, so a death gets a third try, unless it has refused a checkpoint.
    """
    change = barrier.evict(run, lost, how)
    if not change or not change.run or not base_s or run.keeps_out(lost.worker):
        return change
    run = replace(change.run, conduct=_recalled(run, at, base_s))
    before = run.conduct.get(lost.worker, Conduct(at))
    losses, gap_s = before.losses + 1, max(0, at - before.at)
    if before.quarantines or losses >= (3 if how == "died" and not change.decided else 2):
        since = "it was let back in" if before.quarantines and not before.losses else "its last loss"
        case = Quarantine("flapping", f"it {how} {gap_s:.0f} s after {since}", at, _OVER_GAP * gap_s)
        if _affordable(confined := _confined(run, lost.worker, case, base_s)):
            return change._replace(run=confined)
    noted = replace(before, at=at, losses=losses)
    return change._replace(run=replace(run, conduct=run.conduct | {lost.worker: noted}))


def confine_slow(run: Run, slow: Mapping[Incarnation, str], at: float, base_s: float) -> Change | None:
    """All of them or none, since half of a slow host delays a checkpoint as much as the whole.

    One that is out of the roster is named by the number 0.
    """
    named = (each for each in slow if run.roster.get(each.worker, 0) == each.number)
    members = (each for each in named if host_of(each.worker) in run.hosts)
    due = {each.worker: slow[each] for each in members if not run.keeps_out(each.worker)}
    run = replace(run, conduct=_recalled(run, at, base_s))
    for worker, why in due.items():
        run = _confined(run, worker, Quarantine("slow", why, at), base_s)
    return Change(run) if due and _affordable(run) else None


def let_back(run: Run, cases: Mapping[str, Quarantine], at: float) -> Change | None:
    """Ends these very quarantines, and no later one. The workers' conduct is remembered from now."""
    due = [worker for worker, case in cases.items() if run.quarantined.get(worker) == case]
    conduct = run.conduct | {worker: Conduct(at, quarantines=cases[worker].times) for worker in due}
    quarantined = {name: case for name, case in run.quarantined.items() if name not in due}
    return Change(replace(run, quarantined=quarantined, conduct=conduct)) if due else None


def by_hand(run: Run, host: str, at: float) -> Change | None:
    """It lasts until `release`."""
    _require_member(run, host)
    if host in run.quarantined:
        return None
    confined = _forgetting(run, host)
    case = Quarantine("operator", "an operator asked for that", at)
    confined = replace(confined, quarantined=confined.quarantined | {host: case})
    if short_handed(confined) and (left := len(serving(confined))) < len(serving(run)):
        what = f"Without {host}, {left} of {_wanted(run)} workers would be left to serve."
        raise ApiError(409, "too_few_hosts", f"{what} Add a host, or release another.")
    return Change(confined)


def release(run: Run, host: str) -> Change | None:
    """Ends any quarantine on the host, and gives it a clean record."""
    _require_member(run, host)
    return Change(cleared) if (cleared := _forgetting(run, host)) != run else None


def _forgetting(run: Run, host: str) -> Run:
    return replace(
        run,
        quarantined={name: each for name, each in run.quarantined.items() if host_of(name) != host},
        conduct={name: each for name, each in run.conduct.items() if host_of(name) != host},
    )


def _require_member(run: Run, host: str) -> None:
    if host not in run.hosts:
        raise ApiError(404, "unknown_host", f"No host is named {host}. The hosts are {', '.join(run.hosts)}.")
