"""Where a record of `forks` had each generation made, by its servers' own account."""

from collections import Counter
from itertools import product

from tests.independent.checks_lives import History, life_of
from tests.independent.checks_mixed import drawn
from tests.independent.checks_rolls import NEVER
from tests.independent.forgeries import Checklist
from tests.independent.habits import RANKS

PLACEMENT = Checklist("placement", History)
check, forgery = PLACEMENT.check, PLACEMENT.forgery
LEARNING_S = 5
"""For workers that serve calls to hear from the one that watches the servers."""
STARTING_S = 30
"""For a host's processes to serve. Without a bound, one that got no call would excuse all other workers."""


def may_be_retried(h, a):
    """A relay counts its retries, and a second one may go elsewhere."""
    return a["relayed"] and any(
        f["began"] < a["ended"] and a["began"] < f.get("mended", NEVER) + 5 for f in h.faults
    )


def placed(h):
    """(receipt, generation), for each generation once and in order."""
    first = {a["reply"]["text"]: (a, made) for a, made, _ in reversed(list(drawn(h)))}
    began = {t["number"]: t.get("began", 0) for t in h.timelines}
    found = [(a, made) for a, made in first.values() if made["start"] > began[a["timeline"]]]
    return sorted((each for each in found if not may_be_retried(h, each[0])), key=lambda x: x[1]["start"])


def returns(h, field):
    """(receipt, generation, the rollout's receipt and generation before), but not across an archive."""
    calls = [each for each in placed(h) if each[1][field]]
    for t in h.timelines:
        last = {}
        if "from" in t and not t["preempted"]:
            source = h.named[t["from"]]
            if not any(u["preempted"] and source["began"] < u["began"] < t["began"] for u in h.timelines[1:]):
                kept = {row["id"] for row in source["calls"]}
                own = (each for each in calls if each[0]["timeline"] == source["timeline"])
                last |= {a["rollout"]: (a, made) for a, made in own if a["reply"]["id"] in kept}
        for a, made in (each for each in calls if each[0]["timeline"] == t["number"]):
            if a["rollout"] in last:
                yield a, made, *last[a["rollout"]]
            last[a["rollout"]] = a, made


def place(made):
    return made["server"], made["rank"]


CHANGES = {
    "from whichever worker, through faults": lambda a, b: life_of(a) == life_of(b),
    "through a rewind": lambda a, b: a["timeline"] == b["timeline"] and a["life"] != b["life"],
    "through a restore": lambda a, b: a["timeline"] != b["timeline"],
}


def add_change(field, name):
    def across(h):
        return ((a, made, then) for a, made, before, then in returns(h, field) if CHANGES[name](a, before))

    @check(f"a rollout keeps its {field} {name}")
    def stays(h):
        for a, made, then in across(h):
            yield made[field] == then[field], (place(then), then["start"], place(made), a)

    @forgery
    def move(h):
        next(across(h))[1][field] = "another"


for each in product(("server", "rank"), CHANGES):
    add_change(*each)


def serving_again(calls, fault):
    """A fault counts as mended once its processes are started, and a busy machine takes long over that."""
    firsts = {a["url"]: made["start"] for a, made in reversed(calls) if a["began"] > fault["mended"]}
    urls = fault["urls"] or fault.get("draining") or ()
    last = max((firsts[url] for url in urls if url in firsts), default=-NEVER)
    return min(last, fault["mended"] + STARTING_S)


def settled(h):
    """The generations of workers that have had time to learn of the ranks."""
    starts = [min(a["began"] for a in h.attempts), *(t["ended"] for t in h.timelines[1:] if t["preempted"])]
    spans = [(start, start) for start in starts]
    spans += [(f["began"], f.get("mended", NEVER)) for f in h.faults if f["urls"] or f.get("draining")]
    calls = placed(h)
    spans += [(f["began"], serving_again(calls, f)) for f in h.faults if "mended" in f]
    for a, made in calls:
        if not any(began <= made["start"] < ended + LEARNING_S for began, ended in spans):
            yield a, made


@check("each generation names a rank, but for a worker's first seconds")
def ranked(h):
    yield from ((made["rank"], a) for a, made in settled(h))


@forgery
def name_no_rank(h):
    next(settled(h))[1]["rank"] = None


@check("every rank of every server gets at least a third of its share of the rollouts")
def spread(h):
    first = {a["rollout"]: place(made) for a, made in reversed(placed(h)) if made["rank"]}
    places, counts = (
        [(url, str(rank)) for url in h.upstreams for rank in range(RANKS)],
        Counter(first.values()),
    )
    yield from ((counts[each] >= len(first) / len(places) / 3, (each, counts)) for each in places)


@forgery
def leave_a_rank_idle(h):
    for made in h.generations.values():
        made["rank"] = "0"


@check("a router is told each generation's own rollout, and not its parent")
def named(h):
    yield from ((made["session"] == a["rollout"], (made["session"], a)) for a, made, _ in drawn(h))


@forgery
def name_another_rollout(h):
    next(drawn(h))[1]["session"] = "another"
