"""Judges a record against each promise. A check yields (did it hold, what to say if not) for each case."""

import functools
import json
import math
from collections import Counter, defaultdict
from itertools import pairwise

CHECKS = {}
TOKENS = ("prompt_token_ids", "token_ids", "logprobs")


def check(name):
    return lambda function: CHECKS.setdefault(name, function)


def brief(row):
    return row and {k: v for k, v in row.items() if k not in TOKENS}


def count(attempt):
    return attempt["headers"].get("x-stainless-retry-count", 0)


def replaces(retry, attempt):
    """Is it marked, and a later try? An agent sends a key or a count, and never both."""
    return "Idempotency-Key" in retry["headers"] or count(retry) > count(attempt)


class History:
    """The record, indexed. Every time in it is from one machine's clock."""

    def __init__(self, record):
        self.__dict__ |= record
        self.record, self.deleted = record, functools.cache(self.deleted)
        self.unconfirmed = functools.cache(self.unconfirmed)
        self.committed = [c for c in self.checkpoints if "rows" in c]
        self.named = {c["name"]: c for c in self.committed}
        self.closed = [t for t in self.timelines if "rows" in t]
        self.pauses = [c for c in self.checkpoints if "c1" in c and c["final"].get("state") != "refused"]
        self.receipts = sorted((a for a in self.attempts if a["id"]), key=lambda a: a["at"])
        self.read = {a["id"] for a in self.receipts if a["conduct"] != "stopped"}
        self.by_tag, self.made, self.got = defaultdict(list), defaultdict(list), defaultdict(dict)
        for attempt in self.attempts:
            self.by_tag[attempt["tag"]].append(attempt)
        for generation in self.generations.values():
            self.made[generation["tag"]].append(generation)
        for receipt in self.receipts:
            self.got[receipt["timeline"]].setdefault(receipt["id"], receipt)

    def generation(self, row):
        return self.generations.get(str(round(-row["logprobs"][0] * 1024))) if row.get("logprobs") else None

    def tag(self, row):
        return (self.generation(row) or {}).get("tag")

    def rivals(self, a):
        """The other tries of its request that had been sent when it was answered."""
        tries = self.by_tag[a["tag"]]
        return [b for b in tries if b is not a and b["timeline"] == a["timeline"] and b["began"] < a["at"]]

    def was_overtaken(self, a):
        stated = "x-stainless-retry-count" in a["headers"]
        return stated and any(count(b) > count(a) for b in self.rivals(a))

    def inherited(self, timeline):
        source = self.timelines[timeline - 1]["from"]
        return {row["id"]: row for row in self.named[source]["rows"]} if source else {}

    def unconfirmed(self, timeline):
        """The calls that it inherited as unconfirmed, if an agent had read them and has now proven that."""
        source = self.timelines[timeline - 1]["from"]
        quoted = {self.requests[a["tag"]]["parent"] for a in self.attempts if a["timeline"] == timeline}
        shown = quoted.union(self.acks, self.got[timeline])
        return set(self.named[source]["unconfirmed"]) & self.read & shown if source else set()

    def deleted(self, timeline, moment, by="ended"):
        """The rollouts whose deletion had been answered by then, or with `by="began"` asked for."""
        own = (d for d in self.deletions if d["timeline"] == timeline and d.get(by, moment) < moment)
        return {rollout for d in own for rollout in d["rollouts"] if by == "began" or rollout in d["gone"]}

    def omitted(self, c):
        """The rollouts that a checkpoint may lack. One deleted around its close is whole or absent."""
        return self.deleted(c["timeline"], c["p1"], "began") - {row["rollout"] for row in c["rows"]}

    def paused(self, start, end):
        return any(c["p1"] < start and end < c["c0"] for c in self.pauses)

    def slipped(self, row, timeline, before):
        """Could the reply have reached the kernel of a client in the instant of its plain close()?"""
        made = self.generation(row)
        return made and any(
            a.get("unsure") and a["timeline"] == timeline and made["end"] < a["ended"] and a["began"] < before
            for a in self.by_tag[made["tag"]]
            if not any(c["p1"] < min(made["end"], a["ended"]) and a["ended"] < c["c0"] for c in self.pauses)
        )

    def was_ended(self, rollout, timeline, moment):
        """Had the trainer begun to end it by then, in this timeline or in what that inherited?"""
        words = (e for e in self.endings if (e["rollout"], e["timeline"]) == (rollout, timeline))
        cancelling = (c for c in self.checkpoints if (c["timeline"], c["on_doubt"]) == (timeline, "cancel"))
        doubted = (
            c for c in cancelling for k in ("prepare", "final") if rollout in c.get(k, {}).get("doubted", ())
        )
        if any(e["began"] < moment for e in words) or any(c["p0"] < moment for c in doubted):
            return True
        source = self.named.get(self.timelines[timeline - 1]["from"])
        return bool(source) and self.was_ended(rollout, source["timeline"], source["p1"])

    def struck(self, attempt):
        """Was its worker lost while it was open, or just after?"""
        end = (attempt["at"] or attempt["ended"]) + 5
        near = (f for f in self.faults if f["mended"] > attempt["began"] and f["began"] < end)
        return any(attempt["url"] in f["urls"] for f in near)

    def unknowable(self, receipt):
        """Its client's acknowledgement may never have been heard."""
        return receipt["conduct"] == "read and reset" or self.struck(receipt)

    def disowned(self, receipt):
        """The trainer's word that a call in doubt reached nobody outranks what the client saw."""
        rollout, timeline = self.requests[receipt["tag"]]["rollout"], receipt["timeline"]
        if not self.unknowable(receipt):
            return False
        return (receipt["conduct"] in ("cancel", "stopped")) or any(
            c["timeline"] == timeline
            and c["on_doubt"] == "cancel"
            and rollout in c["prepare"].get("doubted", [])
            for c in self.checkpoints
            if "prepare" in c
        )


@check("1 exact: holds every call delivered before the close")
def nothing_missing(h):
    for c in h.committed:
        kinds, gone = {row["id"]: row["kind"] for row in c["rows"]}, h.omitted(c)
        for call, receipt in h.got[c["timeline"]].items():
            deleted = h.requests[receipt["tag"]]["rollout"] in gone
            if receipt["at"] < c["p1"] and not deleted and not h.disowned(receipt):
                apart = call in c["unconfirmed"] and h.unknowable(receipt)
                yield (
                    kinds.get(call) == (None if apart else "delivered"),
                    (c["name"], kinds.get(call), receipt),
                )
        for call, row in h.inherited(c["timeline"]).items():
            if row["kind"] == "delivered" and row["rollout"] not in gone:
                yield kinds.get(call) == "delivered", (c["name"], "lacks inherited", call)


def is_its_own(h, receipt, made):
    """Then its start shows that the call was admitted. A retry may adopt an earlier try's in a pause."""

    def awaits_one(a):
        own = any(a["began"] < g["start"] < made["start"] for g in h.made[a["tag"]])
        return a["began"] < receipt["began"] and made["start"] < a["ended"] and not own

    earlier = (a for a in h.attempts if a["tag"] == receipt["tag"])
    return made["start"] > receipt["began"] and not any(map(awaits_one, earlier))


@check("1 exact: holds every held call whose client stayed")
def held_kept(h):
    for c in h.committed:
        kinds = {row["id"]: row["kind"] for row in c["rows"]}
        idle = {w["name"] for w in c["workers"] if w["state"] == "closed" and not w.get("generating")}
        for call, receipt in h.got[c["timeline"]].items():
            if receipt["sent"] < c["p0"] and receipt["earliest"] > c["c0"] and receipt["worker"] in idle:
                made = [g for g in h.made[receipt["tag"]] if g["text"] == receipt["text"]]
                ready = all(g["start"] < c["p0"] and g["end"] and g["end"] < c["c0"] for g in made)
                ready = (
                    ready and receipt["conduct"] != "read and reset"
                )  # That send was not seen to be taken.
                if ready and any(is_its_own(h, receipt, g) for g in made):
                    yield kinds.get(call) == "held", (c["name"], kinds.get(call), receipt)


@check("1 exact: holds no abandoned, carried or later call")
def nothing_extra(h):
    for c in h.committed:
        inherited, proven = h.inherited(c["timeline"]), h.unconfirmed(c["timeline"])
        for row in c["rows"]:
            receipt, made = h.got[c["timeline"]].get(row["id"]), h.generation(row)
            if inherited.get(row["id"], {}).get("kind") == "delivered" or row["id"] in proven:
                continue
            if row["kind"] == "delivered":
                fine = (receipt and receipt["earliest"] < c["p1"]) or h.slipped(row, c["timeline"], c["p1"])
            else:
                fine = receipt and receipt["began"] < c["p1"] and c["c0"] < receipt["at"]
                fine = fine and receipt["earliest"] < c["c1"]
                fine = (fine or h.slipped(row, c["timeline"], c["p1"])) and made["end"] < c["c1"]
            yield fine, (c["name"], {k: c[k] for k in ("p0", "p1", "c0", "c1")}, brief(row), receipt)


@check("1 exact: a checkpoint never changes, and its counts and rollouts agree with its rows")
def stable(h):
    def fixed(rows):
        return sorted(rows, key=lambda row: row["id"])

    for c in h.committed:
        if "later" in c:
            changed = [
                (brief(a), brief(b))
                for a, b in zip(fixed(c["rows"]), fixed(c["later"]), strict=False)
                if a != b
            ]
            yield (
                fixed(c["rows"]) == fixed(c["later"]),
                (c["name"], len(c["rows"]), len(c["later"]), changed[:1]),
            )
            yield c["later_state"] == c["final"], (c["final"], c["later_state"])
        for kind in ("delivered", "held"):
            yield c["final"]["counts"][kind] == sum(r["kind"] == kind for r in c["rows"]), (kind, c["final"])
        yield c["final"]["counts"]["unconfirmed"] == len(c["unconfirmed"]), (c["unconfirmed"], c["final"])
        yield len({row["id"] for row in c["rows"]}) == len(c["rows"]), (c["name"], "lists a call twice")
        yield c["final"]["metadata"] == {"of": c["name"]}, c["final"]
        own = defaultdict(dict)
        for row in c["rows"]:
            own[row["rollout"]][row["id"]] = row["kind"]
        for entry in c["rollouts"]:
            kinds = own[entry["rollout"]]
            held = {call for call, kind in kinds.items() if kind == "held"}
            yield (
                set(entry["held"]) == held and entry["last_call"] in (kinds or [None]),
                (c["name"], entry, kinds),
            )
        listed = {entry["rollout"] for entry in c["rollouts"]}
        for e in h.endings:
            if e["timeline"] == c["timeline"] and e.get("status") == 200 and e["ended"] < c["p0"]:
                yield e["rollout"] not in listed, (c["name"], "lists an ended rollout", e)


@check("1 exact: in a pause no reply reaches a client, and no new call the model")
def silence(h):
    for c in h.pauses:
        leaked = [a for a in h.receipts if c["p1"] < a["earliest"] and a["at"] < c["c0"]]
        yield not leaked, (c["name"], c["p1"], c["c0"], leaked[:2])
        for made in h.generations.values():
            if c["p1"] < made["start"] < c["c0"]:
                yield any(a["began"] < c["p1"] for a in h.by_tag[made["tag"]]), (c["name"], brief(made))
        for e in h.endings:
            if e["verb"] == "cancel" and c["p1"] < e.get("ended", 0) < c["c0"]:
                late = [a for a in h.got[c["timeline"]].values() if a["earliest"] > e["ended"]]
                yield all(h.requests[a["tag"]]["rollout"] != e["rollout"] for a in late), ("reply after", e)


@check("2 durable: every reply that a client got is in the ledger")
def durable(h):
    for t in h.closed:
        rows, quoted = {row["id"]: row for row in t["rows"]}, {row["parent"]["id"] for row in t["rows"]}
        for call, receipt in h.got[t["number"]].items():
            row, rude = rows.get(call), receipt["conduct"] == "read and reset" and call not in quoted
            fine = row and row["reply"] and row["reply"]["content"] == receipt["text"]
            fates = ("delivered", "in_doubt", *["abandoned"] * rude)
            fine = fine and (row["fate"] in fates or h.disowned(receipt))
            yield fine and h.tag(row) == receipt["tag"], (receipt, brief(row))
    if "reopened" in h.record:
        rows = {row["id"]: row for row in h.reopened}
        for row in h.closed[-1]["rows"]:
            yield (
                rows.get(row["id"]) == row,
                ("after killing everything", brief(row), brief(rows.get(row["id"]))),
            )


@check("2 durable: rows have the model's own tokens, and an id names one reply")
def faithful(h):
    for holder in h.closed + h.committed:
        for row in holder["rows"]:
            if row["reply"]:
                made = h.generation(row)
                fine = made and not made["aborted"] and all(row[key] == made[key] for key in TOKENS)
                yield fine and h.requests[made["tag"]]["rollout"] == row["rollout"], (row, made)
    texts = {}
    for receipt in h.receipts:
        yield texts.setdefault(receipt["id"], receipt["text"]) == receipt["text"], receipt


@check("fates: delivered only if a client had it, and final")
def fates(h):
    for t in h.closed:
        inherited, rows = h.inherited(t["number"]), {row["id"]: row for row in t["rows"]}
        for call, row in rows.items():
            kind = inherited.get(call, {}).get("kind")
            if row["fate"] == "delivered" and kind != "delivered" and call not in h.unconfirmed(t["number"]):
                yield call in h.got[t["number"]] or h.slipped(row, t["number"], float("inf")), brief(row)
            if row["fate"] == "owed":
                yield kind == "held" and call not in h.got[t["number"]], brief(row)
        for c in h.committed:
            if c["timeline"] == t["number"]:
                lost = [r["id"] for r in c["rows"] if rows.get(r["id"], {}).get("fate") != "delivered"]
                yield not lost, (c["name"], "no longer delivered", lost[:3])


@check("3 continuous: a restore shows the checkpoint and nothing else")
def restored(h):
    earlier, numbers = set(), {None, 1}
    for t in h.timelines:
        inherited = h.inherited(t["number"])
        if t["from"]:
            number = t["answer"].get("timeline")
            yield number not in numbers and (t["loaded"] or number == t["left"] + 1), t["answer"]
            numbers.add(number)
            want = {call: "owed" if r["kind"] == "held" else "delivered" for call, r in inherited.items()}
            have = {row["id"]: row["fate"] for row in t["first_rows"]}
            yield want == have, (t["number"], t["from"], sorted(want.items() ^ have.items())[:4])
        seen = {row["id"] for row in t.get("rows", [])} | h.got[t["number"]].keys()
        seen |= {row["parent"]["id"] for row in t.get("rows", [])} - {None}
        seen |= {call for sample in t.get("samples", []) for call in sample["calls"]}
        for call in seen - h.unconfirmed(t["number"]) if t["from"] else ():
            yield call in inherited or call not in earlier, (t["number"], "came back", call)
        earlier |= seen


@check("3 continuous: a restored agent gets its held reply again")
def replayed(h):
    for t in h.timelines[1:]:
        inherited = h.inherited(t["number"]).values()
        for tag in t["pending"]:
            rows = [row for row in inherited if h.tag(row) == tag]
            tries = [a for a in h.by_tag[tag] if a["timeline"] == t["number"]]
            owed = any(row["kind"] == "held" for row in rows)
            if owed and tries and tries[0]["id"] and tries[0]["conduct"] not in ("overtake", "sample"):
                yield tries[0]["id"] in {row["id"] for row in rows}, (tries[0], [brief(r) for r in rows])


def links(h):
    for t in h.closed:
        for row in t["rows"]:
            if tag := h.tag(row):
                yield row, h.requests[tag]


@check("3 continuous: a faithful continuation is verified")
def continuous(h):
    asked = {receipt["id"]: receipt["tag"] for receipt in h.receipts}
    disowned = {receipt["id"] for receipt in h.receipts if h.disowned(receipt)}
    for row, request in links(h):
        if request["parent"] and request["parent"] not in disowned:
            lookalikes = request["lookalike"] and len(h.made[asked[request["parent"]]]) > 1
            fine = row["parent"]["link"] == "verified" or (
                lookalikes and row["parent"]["reason"] == "ambiguous"
            )
            yield fine, (brief(row), request)


@check("4 never wrong: each link names the call that the agent really continued")
def never_wrong(h):
    for row, request in links(h):
        parent = row["parent"]
        if len(request["turns"]) == 1:
            fine = parent["link"] == "root" and parent["id"] is None
        elif parent["link"] == "verified":
            fine = parent["id"] == request["parent"]
        else:
            fine = parent["link"] == "unresolved" and parent["id"] is None and parent["reason"]
        yield fine, (brief(row), request)


@check("5 refused: a worker lost in a pause refuses that checkpoint")
def refused(h):
    for c in h.checkpoints:
        for f in h.faults:
            inside = "c1" in c and f["urls"] and c["p1"] < f["began"] and f["struck"] < c["c0"]
            if inside and (f["kind"].startswith("kill") or f["mending"] > c["c1"]):
                yield c["final"].get("state") != "committed", (c["final"], f)


@check("5 refused: only a lost worker's doubt refuses a checkpoint, never a client that vanished")
def doubted(h):
    struck = {h.requests[a["tag"]]["rollout"] for a in h.attempts if h.struck(a)}
    for c in h.checkpoints:
        yield struck.issuperset(c["final"].get("doubted", ())), c["final"]
        if c["on_doubt"] != "refuse":
            yield c["prepare"].get("reason") != "in_doubt", c["prepare"]


@check("5 refused: no call waits over 30 s for the model")
def waits(h):
    for a in h.attempts:
        reached = [g["start"] for g in h.made[a["tag"]] if g["start"] > a["began"]]
        own = [g for g in h.made[a["tag"]] if g["text"] == a["text"]]
        if len(own) == 1 and own[0]["start"] < a["began"] < own[0]["end"]:  # It adopted this generation.
            reached.append(own[0]["end"])
        end = min([*reached, a["at"] if a["status"] else a.get("silent", a["ended"])])
        frozen = [f for f in h.faults if f["kind"].startswith("freeze") and a["url"] in f["urls"]]
        start = max(
            [a["sent"]] + [f["mended"] for f in frozen if f["began"] < end and f["mended"] > a["sent"]]
        )
        stalls = [round(b - s, 2) for s, b in h.stalls if start < b and s < end]
        yield end - start <= 30, (f"waited {end - start:.2f} s; the checker itself stalled for {stalls}", a)


@check("errors: an agent gets a reply, a 503 with Retry-After, or a 410 with a cause")
def errors(h):
    for a in h.attempts:
        if a["status"] == 410:
            given_up = h.was_ended(h.requests[a["tag"]]["rollout"], a["timeline"], a["at"])
            fine = given_up and a["code"] in ("rollout_ended", "call_abandoned")
            yield fine, ("no ending explains it", a, h.rivals(a))
        elif a["status"] not in (None, 200):
            yield a["status"] == 503 and a["retry_after"], a
            if a["code"] == "overtaken":
                yield h.was_overtaken(a), ("by no later retry", a)
            if a["code"] == "call_replaced":
                yield any(replaces(b, a) for b in h.rivals(a)), ("by no later retry", a)


@check("stall: a checkpoint's own figures agree with the trainer's clock")
def stall(h):
    for c in h.committed:
        told, outer = c["final"]["stall"], c["c1"] - c["p0"]
        if not any(f["began"] < c["c1"] and c["p0"] < f.get("mended", c["c1"]) for f in h.faults):
            fine = c["c0"] - c["p1"] <= told["closed_s"] + 0.001 <= outer + 0.002
            yield fine and told["prepare_s"] <= c["p1"] - c["p0"] + 0.001, (c["name"], told, outer)


@check("recovery: the cluster serves and commits again after each fault")
def recovery(h):
    yield from ((True, None) for _ in h.recoveries)
    yield from ((False, problem) for problem in h.stuck)


@check("draining: SIGTERM fails no call that had reached the model, and refuses no pause")
def draining(h):
    for f in (f for f in h.faults if "draining" in f):
        yield "exited" in f, ("still running after 70 s", f)
        for a in h.attempts:
            if a["url"] in f["draining"] and a["conduct"] == "stay" and a["began"] < f["began"] < a["ended"]:
                alone = all(
                    b is a or b["ended"] < a["began"] or b["began"] > a["ended"] for b in h.by_tag[a["tag"]]
                )
                started = any(a["began"] < g["start"] < f["began"] for g in h.made[a["tag"]])
                if alone and started and not a.get("stopped"):
                    yield a["status"] in (200, 410), (a, f)
        for c in h.checkpoints:
            if c["p0"] < f["mended"] and f["began"] < c.get("c1", c.get("p1", 0)):
                yield c["final"].get("reason") in (None, "in_doubt"), (c["final"], f)


@check("archives: a fresh cluster of another size has the saved rows, tokens, rollouts and samples")
def archives(h):
    for move in h.moves:
        for status, answer in move["save"]["answers"] + move["load"]["answers"]:
            yield status == 200, answer
        yield move["verify"][0] == 0, move["verify"]
        yield not move["visible"], ("listed before the restore", move["visible"][:2])
        for before, after in zip(move["before"], move["after"], strict=True):
            for key in before:
                want, have = (Counter(json.dumps(x, sort_keys=True) for x in s[key]) for s in (before, after))
                yield from ((want[x] == have[x], (key, want[x], have[x], x)) for x in want | have)


@check("samples: longest runs, with each generated token trained on once")
def samples(h):
    for t in (t for t in h.closed if "samples" in t):
        rows = {row["id"]: row for row in t["rows"] if row["fate"] == "delivered"}
        whole = {call: row["prompt_token_ids"] + row["token_ids"] for call, row in rows.items()}
        above = {call: row["parent"]["id"] for call, row in rows.items() if row["parent"]["id"] in rows}
        sampled = {call for sample in t["samples"] for call in sample["calls"]}
        from_this_life = {call: row["parent"].get("candidates", ()) for call, row in rows.items()}
        above |= {call: ids[0] for call, ids in from_this_life.items() if len(ids) == 1 and ids[0] in sampled}
        extends = {c: p for c, p in above.items() if rows[c]["prompt_token_ids"][: len(whole[p])] == whole[p]}
        trained = Counter()
        for sample in t["samples"]:
            calls = sample["calls"]
            if not set(calls) <= rows.keys() or sample["token_ids"] != whole[calls[-1]]:
                yield False, ("not the tokens of delivered calls", calls)
                continue
            mask, logprobs = [0] * len(sample["token_ids"]), [0] * len(sample["token_ids"])
            for call in calls:
                start, end = len(rows[call]["prompt_token_ids"]), len(whole[call])
                if sample["loss_mask"][start]:
                    trained[call] += 1
                    mask[start:end], logprobs[start:end] = [1] * (end - start), rows[call]["logprobs"]
            yield (mask, logprobs) == (sample["loss_mask"], sample["logprobs"]), ("mask or logprobs", calls)
            yield [extends.get(call) for call in calls] == [None, *calls[:-1]], ("not a whole run", calls)
        inner = {call for sample in t["samples"] for call in sample["calls"][:-1]}
        yield from ((s["calls"][-1] not in inner, ("not longest", s["calls"])) for s in t["samples"])
        yield from ((times == 1, (f"trained on {times} times", call)) for call, times in trained.items())


def trained_in(t):
    return {call for sample in t["samples"] for call in sample["calls"]}


@check("6 seen: under faults, a rollout trains on no reply that its agent's process lacks")
def seen(h):
    for t in (t for t in h.closed if "samples" in t):
        rows, read = {row["id"]: row for row in t["rows"]}, set(t["read"])
        had = {(h.tag(rows[call]), rows[call]["reply"]["content"]) for call in read & rows.keys()}
        for row in (rows[call] for call in trained_in(t)):
            # A lookalike has the very same prompt and reply.
            yield (
                (h.tag(row), row["reply"]["content"]) in had,
                (t["number"], brief(row), h.by_tag[h.tag(row)]),
            )


@check(
    "6 seen: under faults, each reply that was named or quoted in its timeline is trained on, with its line"
)
def proven(h):
    for t in (t for t in h.closed if "samples" in t):
        above, trained = {row["id"]: row["parent"]["id"] for row in t["rows"]}, trained_in(t)
        old = {row["id"] for earlier in h.closed[: t["number"] - 1] for row in earlier["rows"]}
        ended = {e["rollout"]: e for e in h.endings if e["timeline"] == t["number"]}
        wanted = [
            e["last_call"] for e in ended.values() if e.get("status") == 200 and e["last_call"] in above
        ]
        # A last call from an earlier life says nothing of whose this life's requests are.
        own = (
            r
            for r in t["rows"]
            if r["id"] not in old and ended.get(r["rollout"], {}).get("last_call") not in old
        )
        for call in {*wanted, *(row["parent"]["id"] for row in own)}:
            while call:
                yield call in trained, (t["number"], call)
                call = above.get(call)


LAG_S = 5
"""The longest that a worker which no fault has struck takes to reach the model, or to read its answer."""


def labels_allowed(h, asked, made, answered):
    """Each `version` and `since` for a generation that was sent after `asked`, and read before `answered`.

    It has the version in force when it went to the model, as `since` if that changed while the model had it.
    """
    if not any(f["began"] < answered and f.get("mended", math.inf) > asked for f in h.faults):
        asked, answered = max(asked, made["start"] - LAG_S), min(answered, made["end"] + LAG_S)
    changes, allowed = [(0, 0, None), *h.weights, (math.inf, math.inf, None)], []
    news = [after for now, after in pairwise(changes) if now[2] != after[2]]
    changed = any(made["start"] < began and done < made["end"] for began, done, _ in news)
    for (began, _, version), after in pairwise(changes):
        if began < made["start"] and after[1] > asked:
            allowed += [(version, None)] * (not changed)
            allowed += [(None, version)] * any(began < next_began < answered for next_began, _, _ in news)
    return allowed


def label_at(row, token):
    ranges = (each for each in row["weight_versions"] if each["start"] <= token < each["end"])
    return next(((each["version"], each.get("since")) for each in ranges), (None, None))


@check("weights: a row has the version in force while the model had it, and only a bound if that changed")
def weights(h):
    for row, request in links(h) if h.weights else ():
        made, tries = h.generation(row), h.by_tag[request["tag"]]
        asked, answered = min(a["began"] for a in tries), max(made["end"] + 1, *(a["ended"] for a in tries))
        asked = next((c["c0"] for c in h.pauses if c["p1"] < asked < c["c0"]), asked)  # It was queued.
        allowed, label = labels_allowed(h, asked, made, answered), label_at(row, 0)
        yield label in allowed and row.get("weight_version") == label[0], (allowed, label, brief(row))


def judge(record):
    """{promise: (cases, violations)}"""
    history, verdicts = History(record), {}
    for name, function in CHECKS.items():
        cases = list(function(history))
        verdicts[name] = len(cases), [why for held, why in cases if not held]
    return verdicts
