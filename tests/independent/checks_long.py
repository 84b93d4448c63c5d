"""What a record of `long` must show beyond `checks_rolls`, and a forgery for each of those checks."""

from tests.independent.checks_rolls import History, grouped, times
from tests.independent.forgeries import Checklist

LONG = Checklist("long", History)
check, forgery = LONG.check, LONG.forgery
SAVE_S = 2
"""For a server to abort, and a shard to store what came back."""


def holds(h, *states):
    """(roll, hold, its rollout's tries) for the holds at safe points."""
    for c in h.checkpoints:
        own = [a for a in h.attempts if a["timeline"] == c["timeline"]]
        for cut in (cut for cut in c["holds"] if cut.get("when") and cut["state"] in states):
            yield c, cut, [a for a in own if h.rollout(a) == cut["rollout"]]


def was_open(a, cut):
    """At some moment after the hold was asked for, and with no reply before it was answered."""
    return a["began"] < cut["p1"] and (cut["p1"] < a["at"] if a["id"] else cut["p0"] < a["ended"])


@check(
    "safe points: a rollout is held only while its agent waits in a call, and a repeat gets the same token"
)
def in_call(h):
    for c, cut, tries in holds(h, "cut"):
        yield any(was_open(a, cut) for a in tries), (c["name"], cut["rollout"], times(cut), tries[-2:])
        yield cut["again"].get("token") == cut["token"], (c["name"], cut["token"], cut["again"])


@forgery
def hold_a_working_agent(h):
    _, cut, tries = next(holds(h, "cut"))
    cut["p0"] = cut["p1"] = min(a["began"] for a in tries) - 1


@forgery
def hold_afresh_on_a_repeat(h):
    next(holds(h, "cut"))[1]["again"] = {"token": "another"}


def beside_a_dead_connection(h):
    """(hold, the try that its agent had just left in silence) where no other try was open."""
    for _, cut, tries in holds(h, *{cut["state"] for cut in h.holds.values()}):
        if not any(a["began"] < cut["p1"] and cut["p0"] < a["ended"] for a in tries):
            yield from ((cut, a) for a in tries if a.get("silently") and 0 < cut["p0"] - a["ended"] < 10)


@check("safe points: a connection that was dropped in silence is none")
def silent(h):
    for cut, a in beside_a_dead_connection(h):
        yield not cut.get("token"), (cut, a)


@forgery
def believe_a_dead_connection(h):
    cut, _ = next(beside_a_dead_connection(h))
    cut["token"] = "held"


@check("safe points: `working` comes after `wait_s`, and never while the model has the rollout's call")
def working(h):
    for c, cut, tries in holds(h, "working"):
        until = cut["p0"] + cut["wait_s"]
        yield cut["p1"] > until - 0.05, ("early", c["name"], cut)
        for a in (
            a for a in tries if a["id"] and a["began"] < until and len(h.tries[a["timeline"], a["tag"]]) == 1
        ):
            own = [p for p in h.made[a["tag"]] if a["began"] < p["start"] < a["at"]]
            if own and not h.faults_in(a["began"], cut["p1"]):
                yield not (own[0]["start"] < until - 1 and cut["p1"] < own[-1]["start"]), (c["name"], cut, a)


@forgery
def give_up_at_once(h):
    next(holds(h, "working"))[1]["wait_s"] += 100


@forgery
def miss_an_open_call(h):
    """A hold gives up in the middle of a long reply that no fault met."""
    cut, last = next(
        (cut, own[-1])
        for _, cut, tries in holds(h, "cut", "working")
        for a in tries
        if a["id"] and len(h.tries[a["timeline"], a["tag"]]) == 1 and not h.faults_in(a["began"], a["at"])
        if len(own := [p for p in h.made[a["tag"]] if a["began"] < p["start"] < a["at"]]) > 1
        if own[-1]["start"] - own[0]["start"] > 1.02
    )
    cut |= {"state": "working", "wait_s": 0, "p0": last["start"] - 0.01, "p1": last["start"] - 0.01}


def kept_replies(h):
    """(roll, hold, the receipt, when its wait began) for replies that were made once and then kept."""
    for c in (c for c in h.checkpoints if "hold_limit_s" in c):
        for cut in (cut for cut in c["holds"] if "c1" in cut):
            for a in h.replies_to.get((c["timeline"], cut["rollout"]), ()):
                ends = [p["end"] for p in h.made[a["tag"]] if p["finish"] in ("stop", "length")]
                calm = not h.faults_in(a["began"] - 10, a["at"]) and len(ends) == 1
                if calm and a["began"] < cut["p1"] < a["earliest"] and ends[0] < cut["c0"]:
                    yield c, cut, a, max(ends[0], cut["p1"])


@check("long holds: a hold keeps a reply until its release, or else lapses at its `hold_limit_s`")
def limited(h):
    for c, cut, a, since in kept_replies(h):
        limit, why = c["hold_limit_s"], (c["name"], c["hold_limit_s"], times(cut), since, a)
        if since + limit + 2 < cut["c0"]:
            yield cut["state"] != "cut" and a["earliest"] < since + limit + 2, why
        elif cut["c1"] < cut["p0"] + limit - 1 and cut["ok"] and cut["state"] != "ended":
            yield cut["state"] == "cut" and a["at"] > cut["c0"], why


@forgery
def outstay_the_limit(h):
    next(kept_replies(h))[0]["hold_limit_s"] = -3


@forgery
def lapse_before_the_limit(h):
    c, cut, _, _ = next(x for x in kept_replies(h) if x[1]["state"] == "cut")
    c["hold_limit_s"], cut["state"] = 900, "lapsed"


def must_be_saved(h, a, until):
    """The pieces of this first try that a whole interval of work followed, before `until` or any fault."""
    until = min([until, *(f["began"] for f in h.faults_in(a["began"] - 10, until))])
    own = [p for p in h.made[a["tag"]] if a["began"] < p["start"] < until]
    work = [min(p["end"] or until, until) - p["start"] for p in own]
    return [p for at, p in enumerate(own) if sum(work[at:]) > h.save_every + SAVE_S]


def spent(h, a, until):
    finished = any(p["finish"] in ("stop", "length") and p["end"] < until for p in h.made[a["tag"]])
    words = (w for w in h.abandons if w["rollout"] == h.rollout(a))
    return finished or any(w["began"] < until and a["began"] < w["ended"] for w in words)


def tries_of_requests(h):
    return grouped(sorted(h.attempts, key=lambda a: a["began"]), lambda a: a["tag"]).values()


def pieces_of(h, a, since, later):
    """Those that began after `since` while the try was open, and before any of the `later` ones."""
    until = min([a["ended"], *(b["began"] for b in later)])
    return [p for p in h.made[a["tag"]] if since < p["start"] < until]


def after_a_lost_server(h):
    """(the pieces that must have been saved, those that were begun after the loss)"""
    for first, *later in tries_of_requests(h):
        for f in h.faults_in(first["began"], first["ended"])[:1]:
            if f["kind"] == "kill engine":
                yield must_be_saved(h, first, f["began"]), pieces_of(h, first, f["began"], later)


def after_a_lost_call(h):
    for first, retry, *later in (tries for tries in tries_of_requests(h) if len(tries) > 1):
        follows = retry["timeline"] == first["timeline"] and first["ended"] < retry["began"]
        if follows and retry["marked"] and not spent(h, first, retry["began"] + 1):
            yield must_be_saved(h, first, first["ended"]), pieces_of(h, retry, retry["began"], later)


def after_a_restore(h):
    for first, *others in tries_of_requests(h):
        for t in (t for t in h.timelines[1:] if h.named[t["from"]]["timeline"] == first["timeline"]):
            cut, tries = (
                h.named[t["from"]]["cuts"].get(h.rollout(first)),
                h.tries.get((t["number"], first["tag"])),
            )
            if (
                cut
                and tries
                and not spent(h, first, cut["c1"])
                and all(b["began"] > cut["c1"] for b in others)
            ):
                saved = must_be_saved(h, first, min(first["ended"], cut["p0"]))
                yield saved, pieces_of(h, tries[0], tries[0]["began"], tries[1:])


def add_loss(name, losses):
    @check(f"saved tokens: {name} costs a reply at most one interval of its work")
    def goes_on(h):
        for saved, after in losses(h):
            if saved and after:
                kept = saved[-1]["prompt"] + saved[-1]["made"]
                yield all(piece["prompt"].startswith(kept) for piece in after), (saved[-1], after[:2])

    @forgery
    def start_again(h):
        saved, after = next(loss for loss in losses(h) if all(loss))
        after[0]["prompt"] = saved[0]["prompt"]


add_loss("a lost server", after_a_lost_server)
add_loss("a timeout or a lost worker", after_a_lost_call)
add_loss("a restore", after_a_restore)
