"""Judges a record of `lives`, and shows that each of these checks can fail.

What an agent used is known from its own memory, so nothing here works out the cluster's verdicts.
"""

import json
import re
from collections import Counter

from tests.independent.checks import brief
from tests.independent.checks_rolls import NEVER, grouped
from tests.independent.engine import END, ids_of
from tests.independent.forgeries import Checklist
from tests.independent.mortal import SHOWING

TOOL_ID = r"call_[0-9a-f]{10}_\d"


def life_of(note):
    return note["timeline"], note["rollout"], note["life"]


def trained(samples):
    return [
        span["call"] for sample in samples for span in sample["spans"] if sample["loss_mask"][span["start"]]
    ]


def unordered(lines):
    return Counter(json.dumps(line, sort_keys=True) for line in lines)


class History:
    def __init__(self, record):
        self.__dict__ |= {"starts": {}} | record
        self.named = {c["name"]: c for c in self.checkpoints if "calls" in c}
        self.closed = [t for t in self.timelines if "rows" in t]
        self.delivered = {
            (t["number"], r["id"]) for t in self.closed for r in t["rows"] if r["fate"] == "delivered"
        }
        self.receipts = [a for a in self.attempts if a["reply"]]
        self.got = grouped(self.receipts, lambda a: a["reply"]["id"])
        self.asked = {(a["rollout"], a["tag"]): a for a in self.attempts}
        self.branches = Counter((a["rollout"], a["parent"]) for a in self.asked.values())
        self.refusals = {made["tag"]: made for made in self.generations.values() if made["refused"]}
        self.rewarded = [e for e in self.endings if e.get("samples") is not None]
        self.acts = [(r, told) for r in self.rewinds for told in r["answer"]["rollouts"] if told.get("key")]
        self.ends = {(r["timeline"], told["rollout"], told["life"] - 1): r for r, told in self.acts}
        self.next = {t["number"]: after for t, after in zip(self.timelines, self.timelines[1:], strict=False)}

    def end_of(self, note):
        """The rewind or resumption that ended its agent's life."""
        never = {"began": NEVER, "ended": NEVER}
        return self.ends.get(life_of(note)) or self.next.get(note["timeline"], never)

    def echoed_in_doubt(self, timeline, call):
        """A worker was lost as it was sent, and an echo settles no doubt."""
        tries = [
            a for a in self.got[call] if a["shape"] in ("has a clock", "slides") and not a["reply"]["tools"]
        ]
        lost = (
            f["urls"] and f["began"] < a["ended"] + 1 and a["began"] < f["mended"]
            for a in tries
            for f in self.faults
        )
        return (timeline, call) not in self.delivered and any(lost)

    def kept_apart(self, t, call):
        """A checkpoint named it as unconfirmed, and the timeline still gives its reply as that."""
        found = t["unlisted"].get(call) or {}
        return (
            found.get("fate") == "unconfirmed"
            and (found["reply"] or {}).get("content") == self.got[call][0]["reply"]["text"]
            and any(line["id"] == call for c in self.named.values() for line in c["unconfirmed"])
        )

    def untrained(self, call):
        a = self.got[call][0]
        return a.get("judged") or self.starts.get(a["rollout"], {}).get("train") is False

    def over_budget(self, a):
        """Whether rightly is for `checks_mixed`."""
        return a["code"] == "budget_spent" and a["rollout"] in self.starts

    def rejected(self, a):
        return a["status"] == 400 and a["tag"] in self.refusals

    def made(self, row):
        return self.generations.get(row["reply"]["content"], {})

    def request_of(self, row):
        return self.asked[row["rollout"], self.made(row)["tag"]]

    def is_foreign(self, call, rollout):
        """Another rollout got it, as a fork's parent did."""
        return any(a["rollout"] != rollout for a in self.got[call])

    def links_allowed(self, a):
        second_branch = a["dialect"] == "ids" and self.branches[a["rollout"], a["parent"]] > 1
        return [a["parent"]] + [None] * (a["shape"] != "appends" or second_branch)

    def kept(self, name):
        return {line["id"] for key in ("calls", "unconfirmed") for line in self.named[name][key]}


LIVES = Checklist("lives", History)
check, forgery = LIVES.check, LIVES.forgery


@check("6 seen: nothing that the rewarded agent lacked is trained on")
def no_phantom(h):
    for e in h.rewarded:
        for call in trained(e["samples"]):
            yield call in e["memory"]["used"], (life_of(e), call, e["word"], e["latest"], h.got[call])


@forgery
def train_on_an_old_agents_reply(h):
    late = {a["rollout"]: a["reply"]["id"] for a in h.receipts if a["began"] > h.end_of(a)["ended"]}
    e = next(e for e in h.rewarded if late.get(e["rollout"]) not in (None, *e["memory"]["used"]))
    e["samples"].append({"spans": [{"call": late[e["rollout"]], "start": 0}], "loss_mask": [1]})


@forgery
def forget_what_was_used(h):
    e = next(e for e in h.rewarded if e["samples"])
    e["memory"] = e["memory"] | {"used": []}


def proven(h, e):
    """The replies that the manual promises for this ending."""
    word, (timeline, _, life), memory = e["word"], life_of(e), e["memory"]
    found = {*word["used"], word["last_call"]} - {None}
    shown = [pair for pair in memory["shown"] if not h.echoed_in_doubt(timeline, pair[1])]
    own = [pair for pair in shown if pair[2] == memory["head"]]
    keyed = memory["head"].split(".")[2:4] == [str(timeline), str(life)]
    if word["one_agent"]:
        found |= {earlier for _, earlier, _ in shown}
    elif keyed and (any(call in found for call, _, _ in own) or not (word["last_call"] or e["rival"])):
        found |= {earlier for _, earlier, _ in own}
    while more := {earlier for call, earlier, _ in shown if call in found} - found:
        found |= more
    return found


@check("6 seen: every reply with a proof is trained on, once")
def nothing_lost(h):
    for e in h.rewarded:
        times = Counter(trained(e["samples"]))
        for call in proven(h, e) | times.keys():
            want = 0 if h.got[call] and h.untrained(call) else 1
            yield times[call] == want, (life_of(e), call, times[call], e["word"], h.got[call])


def masking(proof):
    def mask(h):
        spans = ((e, span) for e in h.rewarded for sample in e["samples"] for span in sample["spans"])
        e = next(e for e, span in spans if span["proof"] == proof and span["call"] in proven(h, e))
        e["samples"] = [s | {"spans": [x for x in s["spans"] if x["proof"] != proof]} for s in e["samples"]]

    mask.__name__ = f"mask_what_is_{proof}"
    return mask


for each in ("acked", "quoted", "marked", "echoed"):
    forgery(masking(each))


@check("samples: each span has the model's own prompt, tokens and logprobs, and nothing else is unmasked")
def faithful(h):
    for sample in (sample for e in h.rewarded for sample in e["samples"]):
        for span in (span for span in sample["spans"] if span["trained"] and h.got[span["call"]]):
            made = h.generations[text := h.got[span["call"]][0]["reply"]["text"]]
            fine = sample["token_ids"][: span["end"]] == ids_of(made["prompt"] + text + END)
            yield fine and sample["logprobs"][span["start"] : span["end"]] == made["logprobs"], span
        want = [at for span in sample["spans"] if span["trained"] for at in range(span["start"], span["end"])]
        yield [at for at, bit in enumerate(sample["loss_mask"]) if bit] == want, sample["spans"]


@forgery
def change_a_token(h):
    samples = next(e["samples"] for e in h.rewarded if e["samples"])
    samples[0] = samples[0] | {"token_ids": [0, *samples[0]["token_ids"][1:]]}


@check("2 durable: each reply of a present life is in the ledger, and an ending keeps its samples")
def durable(h):
    for t in h.closed:
        rows, samples = {row["id"]: row for row in t["rows"]}, grouped(t["samples"], lambda s: s["rollout"])
        for a in h.receipts:
            if a["timeline"] == t["number"] and a["ended"] < t["read_at"] and life_of(a) not in h.ends:
                row = rows.get(a["reply"]["id"])
                yield row and row["reply"] and row["reply"]["content"] == a["reply"]["text"], (a, brief(row))
        for e in (e for e in h.rewarded if e["timeline"] == t["number"] and e["ended"] < t["read_at"]):
            yield unordered(samples[e["rollout"]]) == unordered(e["samples"]), (life_of(e), "other samples")
            lost = [call for call in e["memory"]["used"] if call not in rows and not h.kept_apart(t, call)]
            yield not lost, (life_of(e), "lacks a reply that it used", lost)


@forgery
def lose_a_reply(h):
    t = h.closed[-1]
    call = next(
        a["reply"]["id"] for a in h.receipts if a["timeline"] == t["number"] and life_of(a) not in h.ends
    )
    t["rows"] = [row for row in t["rows"] if row["id"] != call]


def keeping_apart(named, text, fate="unconfirmed"):
    def keep_apart(h):
        t = h.closed[-1]
        used = (e["memory"]["used"] for e in h.rewarded if e["timeline"] == t["number"])
        call = next(call for calls in used for call in calls if h.got[call][0]["timeline"] != t["number"])
        t["rows"] = [row for row in t["rows"] if row["id"] != call]
        reply = {"content": text or h.got[call][0]["reply"]["text"]}
        t["unlisted"][call] = {"fate": fate, "reply": reply}
        for c in h.named.values():
            c["unconfirmed"] = [line for line in c["unconfirmed"] if line["id"] != call] + [
                {"id": call}
            ] * named

    return keep_apart


forgery(keeping_apart(named=False, text=None))
forgery(keeping_apart(named=True, text="another"))
forgery(keeping_apart(named=True, text=None, fate="deleted"))


@forgery
def lose_an_ending(h):
    h.closed[-1]["samples"] = [sample | {"state": "live"} for sample in h.closed[-1]["samples"]]


@check("1 exact: a checkpoint has what its snapshots used, has no unsent row, is saved, and never changes")
def exact(h):
    for c in h.named.values():
        kept = h.kept(c["name"])
        yield c["final"].get("saved"), c["final"]
        for rollout in (entry["rollout"] for entry in c["rollouts"]):
            yield (
                kept.issuperset(c["used"].get(rollout, [None])),
                (c["name"], rollout, c["used"].get(rollout)),
            )
        for row in c["calls"]:  # A relay may take a reply just as its agent leaves.
            left = (a for a in h.attempts if a["tag"] == h.made(row).get("tag") and not a["stayed"])
            yield h.got[row["id"]] or any(a["relayed"] for a in left), (c["name"], brief(row))
        for key, lines in c.get("later", {}).items():
            yield unordered(lines) == unordered(c[key]), (c["name"], key, "changed")


@forgery
def leave_out_what_a_snapshot_has(h):
    next(iter(h.named.values())).update(calls=[], later={})


@forgery
def keep_a_row_that_nobody_got(h):
    c = next(iter(h.named.values()))
    c.update(calls=[*c["calls"], {"id": "forged", "reply": {"content": ""}}], later={})


@forgery
def change_a_checkpoints_samples(h):
    next(c for c in h.named.values() if "later" in c and c["samples"])["samples"].pop()


def going_back(h):
    """(the rewind or resumption, the rollouts that it took back or None for all, their rows just after)"""
    for r in h.rewinds:
        yield r, {told["rollout"] for told in r["answer"]["rollouts"] if told.get("key")}, r["rows"]
    yield from ((t | {"timeline": t["number"]}, None, t["first_rows"]) for t in h.timelines[1:])


@check("3 continuous: a rewind or a resumption leaves the checkpoint's rows, and no later call comes back")
def continuous(h):
    for event, rollouts, rows in going_back(h):
        fates = {row["id"]: row["fate"] for row in rows}
        for row in h.named[event["from"]]["calls"]:
            if rollouts is None or row["rollout"] in rollouts:
                want = ["owed" if row["kind"] == "held" else "delivered"]
                want += ["delivered"] * (event.get("old_keys") != "refuse")  # An old agent may have asked.
                yield fates.get(row["id"]) in want, (event["from"], fates.get(row["id"]), brief(row))
        earlier = (
            a
            for a in h.receipts
            if a["ended"] < event["began"] and (rollouts is None or a["rollout"] in rollouts)
        )
        gone = {a["reply"]["id"] for a in earlier} - h.kept(event["from"])
        yield not gone & fates.keys(), (event["from"], "still there", gone & fates.keys())
        for later in (
            r for r in h.rewinds if r["timeline"] == event["timeline"] and r["began"] > event["began"]
        ):
            gone -= h.kept(later["from"]) if h.named[later["from"]]["began"] < event["began"] else set()
        views = [
            c["calls"]
            for c in h.named.values()
            if c["timeline"] == event["timeline"] and c["began"] > event["ended"]
        ]
        for view in views + [t["rows"] for t in h.closed if t["number"] == event["timeline"]]:
            yield not (back := gone & {row["id"] for row in view}), (event["from"], "came back", back)


@forgery
def lose_the_rows_in_a_rewind(h):
    for r in h.rewinds:
        r["rows"] = []


@forgery
def bring_back_a_discarded_call(h):
    h.closed[-1]["rows"] += [{"id": call, "fate": "delivered"} for call in h.got]


@check("rewind and resume answer as their tables say, and a repeat gets the same answer")
def answers(h):
    for r in h.rewinds:
        listed = {entry["rollout"] for entry in h.named[r["from"]]["rollouts"]}
        ended = {life_of(e) for e in h.endings if e["status"] == 200}
        yield r["again"] == r["answer"], (r["answer"], r["again"])
        for asked, told in zip(r["asked"], r["answer"]["rollouts"], strict=True):
            want = "rewound" if asked["rollout"] in listed else "restarted", asked["life"] + 1
            want = ("ended", asked["life"]) if life_of(r | asked) in ended else want
            yield (told["state"], told["life"]) == want, (r["from"], asked, told)
    for t in h.timelines[1:]:
        have = t["answer"]["source"], t["answer"]["checkpoint"]["name"], t["again"].get("timeline")
        yield (
            have == ("archive" if t["preempted"] else "cluster", t["from"], t["number"]),
            (t["answer"], t["again"]),
        )
    yield len({t["number"] for t in h.timelines}) == len(h.timelines), "a timeline's number is used twice"


@forgery
def rewind_twice(h):
    h.rewinds[0]["again"] = {"rollouts": []}


@forgery
def take_an_old_harnesss_reward(h):
    r, told = h.acts[0]
    h.endings.append(told | {"timeline": r["timeline"], "life": told["life"] - 1, "status": 200})


@forgery
def resume_from_an_older_checkpoint(h):
    h.timelines[1]["from"] = "later"


def lost_its_prefix(h, a, end):
    """It goes on from its fork point, and a restore has undone that fork. A rewind undoes none."""
    f = next(f for f in reversed(h.forks) if a["rollout"] in f["again"] and f["began"] < a["ended"])
    c = h.named[end["from"]]
    # One that raced the checkpoint's opening came after it, if the child is not listed.
    listed = any(each["rollout"] == a["rollout"] for each in c["rollouts"])
    undone = "old_keys" not in end and c["opened"] < f["began" if listed else "ended"]
    return undone and f["began"] < end["began"] and a["parent"] == f["at"]


def must_be_refused(h, a):
    """Its life was over, and its key is refused, or it shows a reply that is gone."""
    if a["began"] < (end := h.end_of(a))["ended"]:
        return False
    after = h.end_of(
        a | ({"life": a["life"] + 1} if "old_keys" in end else {"timeline": end["number"], "life": 1})
    )
    if h.is_foreign(parent := a["parent"], a["rollout"]):
        gone = lost_its_prefix(h, a, end)
    else:
        gone = parent not in h.kept(end["from"]) and any(b["ended"] < end["began"] for b in h.got[parent])
    shows = gone and a["shape"] in SHOWING
    return a["ended"] < after["began"] and (shows or end.get("old_keys") == "refuse")


@check("old agents and harnesses get 410 where that is promised, and present ones never do")
def turned_away(h):
    for a in (a for a in h.attempts if a["status"]):
        if a["ended"] < h.end_of(a)["began"]:
            yield a["status"] in (200, 503) or h.over_budget(a) or h.rejected(a), a
        elif must_be_refused(h, a):
            yield a["status"] in (410, 503), a
    for e in h.endings:
        end = h.end_of(e)
        allowed = [200] * (e["began"] < end["ended"]) + [410] * (e["ended"] > end["began"])
        yield e["status"] in allowed, (life_of(e), e["status"], e["code"], e["word"])


@forgery
def serve_an_old_agent(h):
    next(a for a in h.attempts if must_be_refused(h, a))["status"] = 200


@forgery
def serve_a_child_whose_fork_is_undone(h):
    next(a for a in h.attempts if a["key"].startswith("late"))["status"] = 200


@forgery
def refuse_a_present_agent(h):
    h.attempts[0]["status"] = 410


@check("3 and 4: a link names the call that its agent went on from, and a whole history's is verified")
def links(h):
    for t in h.closed:
        for row, a in ((row, h.request_of(row)) for row in t["rows"] if row["reply"]):
            if not h.is_foreign(a["parent"], row["rollout"]):  # Those are for `checks_forks`.
                yield row["parent"]["id"] in h.links_allowed(a), (brief(row), a)


def relinking(parent):
    def relink(h):
        for row in h.closed[0]["rows"]:
            row["parent"] = {"id": parent}

    return relink


forgery(relinking(None))
forgery(relinking("another"))


@check("marks: each tool call that an agent gets has one, and the model never sees one")
def marks(h):
    for a in h.receipts:
        yield from ((re.fullmatch(TOOL_ID + "[A-Za-z0-9]{10}", name), a) for name in a["reply"]["tools"])
    for made in (made for made in h.generations.values() if made["tool_ids"]):
        yield all(re.fullmatch(TOOL_ID, name) for name in made["tool_ids"]), made


@forgery
def pass_a_mark_on(h):
    next(iter(h.generations.values()))["tool_ids"] = next(
        filter(None, (a["reply"]["tools"] for a in h.receipts))
    )


@check("exec: a request has one row however the relay retried, and no single failure reaches the agent")
def relayed(h):
    tries = grouped((a for a in h.attempts if a["relayed"]), lambda a: a["tag"])
    for t in h.closed:
        rows = Counter(h.made(row)["tag"] for row in t["rows"] if row["fate"] == "delivered")
        yield from ((rows[tag] <= len(own), own) for tag, own in tries.items() if tag in rows)
    total = [f for f in h.faults if re.search("all|power|control", f["kind"])]
    for a in (a for own in tries.values() for a in own if a["stayed"] and a["ended"] < h.end_of(a)["began"]):
        outage = any(f["began"] < a["ended"] and a["began"] < f.get("mended", NEVER) for f in total)
        yield a["reply"] or outage or h.over_budget(a) or h.rejected(a), a


@forgery
def retry_with_no_key(h):
    h.closed[0]["rows"] *= 2


@forgery
def pass_a_lost_connection_on(h):
    next(a for a in h.receipts if a["relayed"])["reply"] = None


@check("5 refused: no call waits over 30 s for the model, and the cluster recovers")
def waits(h):
    starts = grouped(h.generations.values(), lambda made: made["tag"])
    for a in (a for a in h.attempts if not a["relayed"]):
        end = min([a["ended"], *(made["start"] for made in starts[a["tag"]] if made["start"] > a["began"])])
        yield end - a["began"] <= 30, a
    yield from ((False, problem) for problem in h.stuck)


@forgery
def wait_too_long(h):
    next(a for a in h.attempts if not a["relayed"])["began"] -= 30.5
