"""What a record of `forks` must show of children, and a forgery for each of those checks.

`checks_lives` judges a child like any rollout, whatever has become of its parent.
"""

from tests.independent.checks import brief
from tests.independent.checks_lives import History
from tests.independent.checks_rolls import grouped
from tests.independent.engine import END, ids_of
from tests.independent.forgeries import Checklist

FORKS = Checklist("forks", History)
check, forgery = FORKS.check, FORKS.forgery


def origins(h):
    """For each timeline, the fork that made each child that it has had."""
    found = {}
    for t in h.timelines:
        found[t["number"]] = own = {}
        if c := h.named.get(t.get("from")):
            named = {line["rollout"] for line in c["rollouts"] + c["calls"]}
            own |= {r: f for r, f in found[c["timeline"]].items() if r in named or f["ended"] < c["began"]}
        own |= {child: f for f in h.forks if f["timeline"] == t["number"] for child in f["again"]}
    return found


def parent_changed(h, f):
    """While it was being forked."""
    events = [r for r, told in h.acts if told["rollout"] == f["parent"]]
    events += [d for d in h.deletions if d["rollout"] == f["parent"]]
    return any(event["began"] < f["done"] and f["looked"] < event["ended"] for event in events)


@check("a delivered call is forked, no other is, no id is taken over, and a restore frees a later child's")
def answers(h):
    born = origins(h)
    for f in h.forks:
        states = {"forked" if fate == "delivered" else "no_source" for fate in f["fates"]}
        states |= {"forked", "no_source"} if parent_changed(h, f) else set()
        for child, state in f["told"].items():
            repeat = all(born[f["timeline"]].get(child, {}).get(key) == f[key] for key in ("parent", "at"))
            yield state in (["forked" if repeat else "taken"] if child in f["taken"] else states), (child, f)


def answering(state, instead):
    def answer(h):
        f = next(f for f in h.forks if instead in f["told"].values() and len(set(f["fates"])) == 1)
        f["told"] = {child: state if told == instead else told for child, told in f["told"].items()}
        f["looked"] = f["done"] = 0

    answer.__name__ = f"answer_{state}_for_{instead}"
    return answer


for each in (("forked", "taken"), ("forked", "no_source"), ("no_source", "forked"), ("taken", "forked")):
    forgery(answering(*each))


@check("a repeat answers `forked` until the child is deleted, even once the parent is")
def repeats(h):
    for f in (f for f in h.forks if f["again"]):
        yield set(f["again"].values()) == {"forked"}, f
    for at, d in enumerate(h.deletions):
        gone = {other["rollout"] for other in h.deletions[:at] if other["timeline"] == d["timeline"]}
        for child, state in d["again"].items():
            yield state == ("taken" if child in gone else "forked"), (d["rollout"], child, state)


@forgery
def delete_a_child_with_its_parent(h):
    h.deletions[0]["again"] = dict.fromkeys(h.deletions[0]["again"], "no_source")


def listings(h):
    """(its timeline's number, rows)"""
    yield from ((t["number"], t["rows"]) for t in h.closed)
    yield from ((c["timeline"], c["calls"]) for c in h.named.values())


@check("the prefix is no row and adds to no count, and no reply or generation goes to two rollouts")
def apart(h):
    for text, own in grouped(h.receipts, lambda a: a["reply"]["text"]).items():
        yield len({a["rollout"] for a in own}) == 1, (text, own)
    for _, rows in listings(h):
        yield len({row["id"] for row in rows}) == len(rows), "a call is listed twice"
        yield from ((not h.is_foreign(row["id"], row["rollout"]), brief(row)) for row in rows)
    for c in h.named.values():
        for kind in ("delivered", "held"):
            yield c["final"]["counts"][kind] == sum(row["kind"] == kind for row in c["calls"]), c["final"]


@forgery
def replay_a_parents_reply(h):
    a = next(a for a in h.receipts if h.is_foreign(a["parent"], a["rollout"]))
    a["reply"] = h.got[a["parent"]][0]["reply"]


@forgery
def list_the_prefix(h):
    f = next(f for f in h.forks if f["again"])
    h.closed[0]["rows"] = [{"id": f["at"], "rollout": next(iter(f["again"])), "fate": "delivered"}]


@forgery
def count_the_prefix(h):
    next(iter(h.named.values()))["final"]["counts"]["delivered"] += 1


def first_calls(h):
    """(row, its request, its fork's `at` or None) for calls that went on from another rollout's reply."""
    born = origins(h)
    for timeline, rows in listings(h):
        for row, a in ((row, h.request_of(row)) for row in rows if row["reply"]):
            if h.is_foreign(a["parent"], row["rollout"]):
                yield row, a, born[timeline].get(row["rollout"], {}).get("at")


def ancestors(h, call):
    while call:
        yield call
        call = h.got[call][0]["parent"]


@check("a request that quotes `at` links to it, and none links to another call of the parent")
def links(h):
    """A prompt of ids has no turns, so one that has more of the parent's history still extends `at`."""
    for row, a, at in first_calls(h):
        extends = a["dialect"] == "ids" and at in ancestors(h, a["parent"])
        allowed = h.links_allowed(a) if a["parent"] == at else [None] + [at] * extends
        yield row["parent"]["id"] in allowed, (brief(row), at, a)


@forgery
def lose_the_prefix(h):
    next(row for row, a, at in first_calls(h) if h.links_allowed(a) == [at])["parent"] = {"id": None}


@forgery
def link_past_the_fork(h):
    row, a = next((row, a) for row, a, at in first_calls(h) if a["parent"] != at)
    row["parent"] = {"id": a["parent"]}


def samples(h):
    """(its timeline's number, sample)"""
    yield from ((note["timeline"], s) for note in (*h.rewarded, *h.named.values()) for s in note["samples"])
    yield from ((t["number"], s) for t in h.closed for s in t["samples"])


def childrens_samples(h):
    """(sample, the prefix's tokens if it goes on from them)"""
    born = origins(h)
    for timeline, sample in samples(h):
        if f := born[timeline].get(sample["rollout"]):
            text, first = h.got[f["at"]][0]["reply"]["text"], h.got[sample["spans"][0]["call"]][:1]
            whole = any(a["parent"] == f["at"] and a["shape"] == "appends" for a in first)
            yield sample, ids_of(h.generations[text]["prompt"] + text + END) * whole


@check("a child's samples have the prefix with mask 0, and name no call of the parent")
def masked(h):
    for sample, prefix in childrens_samples(h):
        named = [*sample["calls"], *(each["call"] for each in (*sample["spans"], *sample["left_out"]))]
        yield not any(h.is_foreign(call, sample["rollout"]) for call in named), (sample["rollout"], named)
        if size := len(prefix):
            trained = any(sample["loss_mask"][:size] + sample["logprobs"][:size])
            yield sample["token_ids"][:size] == prefix and not trained, (sample["rollout"], sample["spans"])


def spoiling(field):
    def spoil(h):
        sample = next(sample for sample, prefix in childrens_samples(h) if prefix)
        sample[field] = [1, *sample[field][1:]]

    spoil.__name__ = f"spoil_the_prefixs_{field}"
    return spoil


for each in ("token_ids", "loss_mask", "logprobs"):
    forgery(spoiling(each))


@forgery
def give_the_prefix_a_span(h):
    sample, _ = next(childrens_samples(h))
    sample["spans"] = [*sample["spans"], {"call": sample["forked_from"]["call"]}]


@check("samples, endings and entries to resume say `forked_from`, and only a child's do")
def named_origin(h):
    born = origins(h)
    lines = [*samples(h), *((t["number"], line) for t in h.closed for line in t["endings"])]
    for timeline, line in lines + [(c["timeline"], line) for c in h.named.values() for line in c["rollouts"]]:
        f, have = born[timeline].get(line["rollout"]), line.get("forked_from")
        yield have == (f and {"rollout": f["parent"], "call": f["at"]}), (timeline, line["rollout"], have, f)


@forgery
def forget_the_parent_in_a_restore(h):
    next(line for line in h.closed[-1]["endings"] if line.get("forked_from"))["forked_from"] = None


@check("a checkpoint lists each live child that was forked before it, even with no call, and no later one")
def listed(h):
    born = origins(h)
    for c in h.named.values():
        names = {entry["rollout"] for entry in c["rollouts"]}
        t = next(t for t in h.timelines if t["number"] == c["timeline"])
        restored = {entry["rollout"] for entry in h.named[t["from"]]["rollouts"]} if "from" in t else ()
        until = c["committed"] if c["final"].get("rolling") else c["opened"]
        own = (e for e in h.endings if e["timeline"] == c["timeline"] and e["status"] == 200)
        ended = {e["rollout"] for e in own if e["began"] < until}
        for child, f in born[c["timeline"]].items():
            live = child not in ended and (child in restored or f["timeline"] == c["timeline"])
            if f["began"] > c["opened"]:
                yield child not in names, (c["name"], "has a later child", child, f)
            elif f["ended"] < c["began"] and live:
                yield child in names, (c["name"], "lacks", child, f)


@forgery
def leave_out_children_with_no_call(h):
    for c in h.named.values():
        c["rollouts"] = [entry for entry in c["rollouts"] if entry["last_call"]]


@forgery
def list_a_later_child(h):
    c = next(iter(h.named.values()))
    later = next(child for child, f in origins(h)[c["timeline"]].items() if f["began"] > c["opened"])
    c["rollouts"].append({"rollout": later})
