"""Judges a record of `rolls`. A *cut* is one rollout's part in a checkpoint, whether that rolls or pauses.

The close was asked for at `p0` and answered at `p1`, and the reopening at `c0` and `c1`.
"""

import functools
from collections import Counter, defaultdict
from itertools import groupby, pairwise, takewhile

from tests.independent.checks import archives, brief, label_at, labels_allowed
from tests.independent.engine import END, STOP, ids_of

CHECKS = {"archives: a fresh cluster has the saved roll's rows, tokens, rollouts and samples": archives}
NEVER = float("inf")


def check(name):
    return lambda function: CHECKS.setdefault(name, function)


def grouped(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def times(cut):
    return {key: cut.get(key) for key in ("p0", "p1", "c0", "c1", "state")}


class History:
    def __init__(self, record):
        self.__dict__ |= {"save_every": None} | record
        self.inherited, self.cancelled = functools.cache(self.inherited), functools.cache(self.cancelled)
        self.committed = [c for c in self.checkpoints if "rows" in c]
        self.named = {c["name"]: c for c in self.committed}
        self.numbered = {t["number"]: t for t in self.timelines}
        self.closed = [t for t in self.timelines if "samples" in t]
        self.receipts = sorted((a for a in self.attempts if a["id"]), key=lambda a: a["at"])
        self.got = grouped(self.receipts, lambda a: (a["timeline"], a["id"]))
        self.replies_to = grouped(self.receipts, lambda a: (a["timeline"], self.rollout(a)))
        self.tries = grouped(
            sorted(self.attempts, key=lambda a: a["began"]), lambda a: (a["timeline"], a["tag"])
        )
        self.made = grouped(self.pieces.values(), lambda piece: piece["tag"])
        self.holds = {cut["id"]: cut for c in self.checkpoints for cut in c["holds"]}
        self.rows = {
            t["number"]: {row["id"]: row for row in self.with_deleted(t, "rows")} for t in self.closed
        }

    def with_deleted(self, t, key):
        deleted = [d for d in self.deletions if d["timeline"] == t["number"]]
        gone = {d["rollout"] for d in deleted}
        return [x for x in t[key] if x["rollout"] not in gone] + [x for d in deleted for x in d[key]]

    def rollout(self, attempt):
        return self.requests[attempt["tag"]]["rollout"]

    def parts(self, row):
        """The pieces that its logprobs name, in order."""
        return [self.pieces[str(round(-p * 1024))] for p, _ in groupby(row.get("logprobs") or ())]

    def received(self):
        """(receipt, its row's pieces, its row)"""
        for a in self.receipts:
            if (row := self.rows.get(a["timeline"], {}).get(a["id"])) and row["logprobs"]:
                yield a, self.parts(row), row

    def inherited(self, timeline):
        source = self.numbered[timeline]["from"]
        return {row["id"]: row for row in self.named[source]["rows"]} if source else {}

    def unconfirmed(self, timeline):
        """Those that it inherited as unconfirmed, and that a restored agent's disk has."""
        t = self.numbered[timeline]
        read = {call for calls in t.get("read", {}).values() for call in calls}
        return set(self.named[t["from"]]["unconfirmed"]) & read if t["from"] else set()

    def faults_in(self, start, end):
        return [f for f in self.faults if f["began"] < end and f.get("mended", NEVER) > start]

    def struck(self, a):
        return any(a["url"] in f["urls"] for f in self.faults_in(a["began"], (a["at"] or a["ended"]) + 5))

    def given_up(self, a, before=NEVER):
        """Its worker was lost, and the trainer then said that the calls in doubt had reached nobody."""
        rollout, timeline = self.rollout(a), a["timeline"]
        words = [
            w for w in self.abandons + self.endings if (w["rollout"], w["timeline"]) == (rollout, timeline)
        ]
        unread = a.get("dropped") or len(self.tries[timeline, a["tag"]]) > 1
        said = unread and any(a["at"] < w["ended"] and w["began"] < before for w in words)
        return self.struck(a) and (said or rollout in self.cancelled(timeline))

    def cancelled(self, timeline):
        own = [c for c in self.checkpoints if c["timeline"] == timeline and c["on_doubt"] == "cancel"]
        told = {r for c in own for key in ("first", "final") for r in c.get(key, {}).get("doubted", ())}
        return told | {cut["rollout"] for c in own for cut in c["holds"] if cut["state"] == "ended"}

    def may_have(self, timeline, rollout, piece):
        """It was made in this timeline, or else saved by each close or release that led there."""
        t = self.numbered[timeline]
        if piece["start"] > t["began"]:
            return True
        source = self.named[t["from"]]
        cut = source["cuts"].get(rollout)
        saved = self.save_every and cut and piece["finish"] == "abort"
        saved = saved and piece["end"] < cut["c1" if source["rolling"] else "p1"]
        return saved and self.may_have(source["timeline"], rollout, piece)

    def longest_hold(self, a, start, end):
        """Only a reply that is ready may wait for longer than a new call."""
        if not any(p["finish"] in ("stop", "length") and p["end"] <= start for p in self.made[a["tag"]]):
            return 30
        limits = (
            c["hold_limit_s"] + 2
            for c in self.checkpoints
            for cut in c["holds"]
            if "hold_limit_s" in c and cut["rollout"] == self.rollout(a)
            if cut["p0"] < end and start < cut.get("c1", 0)
        )
        return max([30, *limits])

    def kept_since(self, c, cut):
        """When the hold began, or the wait of a reply that an earlier hold kept and that is still unsent."""
        rows, starts = self.rows.get(c["timeline"], {}), [cut["p0"]]
        earlier = [e for e in c["holds"] if e["rollout"] == cut["rollout"] and e["p0"] < cut["p0"]]
        for call in cut["before"]:
            sent = any(a["at"] < cut["p1"] for a in self.got.get((c["timeline"], call), ()))
            if not sent and (parts := self.parts(rows.get(call, {}))):
                ready = max(parts[-1]["end"], rows[call]["arrived_at"])
                starts += [max(ready, e["p0"]) for e in earlier if ready < e.get("c1", e["p1"])]
        return min(starts)

    def omitted(self, c):
        asked = {
            d["rollout"] for d in self.deletions if d["timeline"] == c["timeline"] and d["began"] < c["p1"]
        }
        return asked - {row["rollout"] for row in c["rows"]}

    def left_out(self, c):
        return {*c["without"], *c["final"]["doubted"] * (c["on_doubt"] == "cancel")}

    def surely_in(self, c, rollout):
        """A reply that came before this is in the checkpoint."""
        if cut := c["cuts"].get(rollout):
            return cut["p1"]
        inside = any(a["at"] < c["p0"] for a in self.replies_to[c["timeline"], rollout])
        whole = c["rolling"] and rollout not in self.left_out(c)
        return NEVER if whole and (inside or any(r["rollout"] == rollout for r in c["rows"])) else c["p0"]


@check("1 exact: has every call delivered before its rollout's close, and an ended rollout whole")
def nothing_missing(h):
    for c in h.committed:
        kinds, gone = {row["id"]: row["kind"] for row in c["rows"]}, h.omitted(c)
        for (timeline, rollout), receipts in list(h.replies_to.items()):
            close = h.surely_in(c, rollout) if timeline == c["timeline"] and rollout not in gone else 0
            for a in (a for a in receipts if a["at"] < close):
                apart = a["id"] in c["unconfirmed"] and h.struck(a)
                fine = kinds.get(a["id"]) == "delivered" or apart or h.given_up(a, c["c1"])
                yield fine, (c["name"], kinds.get(a["id"]), times(c["cuts"].get(rollout, {})), a)
        for call, row in h.inherited(c["timeline"]).items():
            if row["kind"] == "delivered" and row["rollout"] not in gone:
                yield kinds.get(call) == "delivered", (c["name"], "lacks inherited", call)


@check("1 exact: has every held call whose client stayed")
def held_kept(h):
    for c in h.committed:
        kinds = {row["id"]: row["kind"] for row in c["rows"]}
        for rollout, cut in c["cuts"].items():
            for call in set(cut.get("ready", ())) & set(cut["before"]):
                for a in h.got.get((c["timeline"], call), [])[:1]:
                    stayed = a["began"] < cut["p0"] and cut["c0"] < a["earliest"] and not h.struck(a)
                    if stayed and rollout not in h.left_out(c):
                        yield kinds.get(call) == "held", (c["name"], kinds.get(call), times(cut), a)


@check("1 exact: has no row that no rollout will see, and none from after its rollout's close")
def nothing_extra(h):
    for c in h.committed:
        inherited, proven = h.inherited(c["timeline"]), h.unconfirmed(c["timeline"])
        for row in c["rows"]:
            if inherited.get(row["id"], {}).get("kind") == "delivered" or row["id"] in proven:
                continue
            got, cut = h.got.get((c["timeline"], row["id"]), []), c["cuts"].get(row["rollout"])
            if row["kind"] == "delivered":
                fine = any(a["earliest"] < (cut["p1"] if cut else c["c1"]) for a in got)
            else:
                fine = cut and any(a["began"] < cut["p1"] and cut["c0"] < a["at"] for a in got)
                fine = fine and got[0]["earliest"] < c["c1"]
            yield fine, (c["name"], times(cut or {}), brief(row), got)


@check("1 exact: no reply reaches a held rollout")
def silence(h):
    for c in h.checkpoints:
        for rollout, cut in c["cuts"].items():
            if cut["state"] == "cut":
                receipts = h.replies_to.get((c["timeline"], rollout), [])
                leaked = [a for a in receipts if cut["p1"] < a["earliest"] and a["at"] < cut["c0"]]
                yield not leaked, (c["name"], times(cut), leaked)


@check("1 exact: a roll lists the rollouts that were cut, lacks those that began later, and never changes")
def listed(h):
    for c in h.committed:
        names, rows = {e["rollout"] for e in c["rollouts"]}, grouped(c["rows"], lambda row: row["rollout"])
        yield names <= c["cuts"].keys(), (c["name"], "listed with no snapshot", names - c["cuts"].keys())
        for entry in c["rollouts"]:
            own = {row["id"]: row["kind"] for row in rows.get(entry["rollout"], ())}
            held = {call for call, kind in own.items() if kind == "held"}
            yield set(entry["held"]) == held and entry["last_call"] in (own or [None]), (c["name"], entry)
        for kind in ("delivered", "held"):
            yield c["final"]["counts"][kind] == sum(r["kind"] == kind for r in c["rows"]), (kind, c["final"])
        if "later" in c:
            same = grouped(c["later"], lambda row: row["id"]) == grouped(c["rows"], lambda row: row["id"])
            yield (
                same and c["later_state"] == c["final"],
                (c["name"], "changed", c["final"], c["later_state"]),
            )
        if c["rolling"]:
            wanted = c["cuts"].keys() - h.left_out(c)
            yield wanted <= names and not names & set(c["without"]), (c["name"], names ^ wanted, c["without"])
            earlier = {
                h.rollout(a) for a in h.attempts if a["timeline"] == c["timeline"] and a["began"] < c["p1"]
            }
            earlier |= {row["rollout"] for row in h.inherited(c["timeline"]).values()}
            if source := h.numbered[c["timeline"]]["from"]:  # A restored rollout may have had no call.
                earlier |= {entry["rollout"] for entry in h.named[source]["rollouts"]}
            yield rows.keys() <= earlier, (c["name"], "began after the opening", rows.keys() - earlier)


@check("2 durable: every reply that a client got is in the ledger, and only those are delivered")
def durable(h):
    for t in h.closed:
        number, rows = t["number"], h.rows[t["number"]]
        for a in (a for a in h.receipts if a["timeline"] == number):
            row = rows.get(a["id"])
            fine = row and row["logprobs"] and h.parts(row)[0]["tag"] == a["tag"]
            yield fine and (row["fate"] in ("delivered", "in_doubt") or h.given_up(a)), (a, brief(row))
        known = {call for call, row in h.inherited(number).items() if row["kind"] == "delivered"}
        known |= h.unconfirmed(number)
        for call, row in rows.items():
            if row["fate"] == "delivered" and call not in known:
                yield (number, call) in h.got, ("no client had it", number, brief(row))


@check("3 continuous: a restore shows the checkpoint and nothing else, and cancels the rollouts left out")
def restored(h):
    earlier = set()
    for t in h.closed:
        inherited, seen = h.inherited(t["number"]), set(h.rows[t["number"]])
        if t["from"]:
            gone = h.left_out(h.named[t["from"]])
            want = {call: "owed" if r["kind"] == "held" else "delivered" for call, r in inherited.items()}
            want |= {
                call: "abandoned"
                for call, r in inherited.items()
                if r["kind"] == "held" and r["rollout"] in gone
            }
            have = {row["id"]: row["fate"] for row in t["first_rows"]}
            yield want == have, (t["number"], t["from"], sorted(want.items() ^ have.items())[:4])
            ended = {ending["rollout"] for ending in t["endings"]}
            yield set(h.named[t["from"]]["without"]) <= ended, (t["number"], "not cancelled", gone - ended)
            back = seen & earlier - inherited.keys() - h.unconfirmed(t["number"])
            yield not back, (t["number"], "came back", back)
        earlier |= seen


@check("3 continuous: a restored agent that repeats its request gets the checkpoint's reply")
def replayed(h):
    for t in h.timelines[1:]:
        rows = grouped(h.inherited(t["number"]).values(), lambda row: h.parts(row)[0]["tag"])
        for cut in h.named[t["from"]]["cuts"].values():
            tag = (cut["disk"]["request"] or {}).get("tag")
            tries = h.tries.get((t["number"], tag), [])
            # A key that was still unanswered in the checkpoint is due no reply to an unmarked request.
            before = [a for a in h.attempts if a["tag"] == tag and a["timeline"] < t["number"]]
            got = {a["id"] for a in before if a.get("keyed")}
            own = all(a.get("keyed") for a in before) or got & {row["id"] for row in rows.get(tag, ())}
            if tag in rows and len(tries) == 1 and tries[0]["id"] and (own or None not in got):
                yield (
                    tries[0]["id"] in {row["id"] for row in rows[tag]},
                    (tries, [brief(r) for r in rows[tag]]),
                )


def is_fork(h, timeline, request):
    """Another prompt had gone on from its parent, in an unconfirmed call or a row not merely owed."""
    owed = {call for call, r in h.inherited(timeline).items() if r["kind"] == "held"}
    source = h.numbered[timeline]["from"]
    unlisted = h.named[source]["unconfirmed"] if source else ()
    unconfirmed = {call: rows[call] for rows in h.rows.values() for call in unlisted if call in rows}
    return any(
        other["parent"]["id"] == request["parent"]
        and any(piece["tag"] != request["tag"] for piece in h.parts(other))
        and (call not in owed or (timeline, call) in h.got)
        for call, other in (unconfirmed | h.rows[timeline]).items()
    )


@check("3 and 4: each continuation but a fork of ids is verified, and names the call that it continued")
def links(h):
    first = {}
    for timeline, rows in h.rows.items():
        for row in (row for row in rows.values() if row["logprobs"]):
            request, parent = h.requests[h.parts(row)[0]["tag"]], row["parent"]
            by_ids = request["dialect"] in ("completions", "generate")
            if first.setdefault(row["id"], parent) is not parent:
                fine = parent == first[row["id"]]
            elif not request["parent"]:
                fine = parent["id"] is None and (parent["link"] == "root" or by_ids)
            elif by_ids and parent["link"] == "unresolved":
                fine = parent["id"] is None and is_fork(h, timeline, request)
            else:
                fine = (parent["link"], parent["id"]) == ("verified", request["parent"])
            yield fine, (timeline, brief(row), request["parent"], request["dialect"])


@check("5 refused: a roll only for a lost worker's doubt, an early commit as uncut, a hold only for a cause")
def refused(h):
    for c in (c for c in h.checkpoints if c["rolling"] and "c1" in c):
        doubt = c["on_doubt"] == "refuse" and c["final"].get("reason") == "in_doubt"
        lost = any(f["urls"] for f in h.faults_in(0, c["c1"]))
        yield c["final"].get("state") == "committed" or (doubt and lost), c["final"]
        yield from (((e.get("state"), e.get("reason")) == ("rolling", "uncut"), e) for e in c["early"])
        for cut in c["holds"]:
            if cut["state"] == "lapsed" and cut["ok"]:
                yield (
                    cut["c1"] - h.kept_since(c, cut) > c.get("hold_limit_s", 28) - 1
                    or h.faults_in(cut["p0"] - 10, cut["c1"]),
                    ("lapsed early", cut),
                )
            if "c1" in cut and not cut["ok"]:
                yield cut["state"] != "cut", ("cut although its snapshot failed", cut)
            if cut["state"] == "in_doubt":
                yield lost and c["on_doubt"] == "refuse", cut


@check("5 refused: no call waits over 30 s for the model, and no reply is held beyond its limit")
def waits(h):
    late = {cut["rollout"] for cut in h.holds.values() if cut.get("c0", 0) - cut["p1"] > 20}
    for a in h.attempts:
        end, own = a["at"] if a["status"] else a["ended"], h.made[a["tag"]]
        frozen = [f for f in h.faults_in(a["sent"], end) if "freeze" in f["kind"] and a["url"] in f["urls"]]
        moments = [a["sent"], end, *(f["mended"] for f in frozen)]
        moments += [m for p in own for m in (p["start"], p["end"]) if m and a["sent"] < m < end]
        # A frozen agent cannot tell when its connection ended.
        if a["status"] or h.rollout(a) not in late:
            gaps = [(start, end) for start, end in pairwise(sorted(moments)) if end - start > 30]
            over = [
                f"{end - start:.2f} s" for start, end in gaps if end - start > h.longest_hold(a, start, end)
            ]
            yield not over, (over, a)


@check("6 seen: an ended rollout trains on no reply that its agent lacks, and once on each that it used")
def seen(h):
    for t in h.closed:
        rows, trained = h.rows[t["number"]], Counter()
        for sample in h.with_deleted(t, "samples"):
            for span in (span for span in sample["spans"] if span["trained"]):
                row, part = rows[span["call"]], slice(span["start"], span["end"])
                trained[row["id"]] += 1
                whole = sample["token_ids"][: span["end"]] == row["prompt_token_ids"] + row["token_ids"]
                yield whole and sample["logprobs"][part] == row["logprobs"], ("not its tokens", span)
                if sample["state"] != "live":
                    fine = row["id"] in t["read"][row["rollout"]]
                    yield fine, (t["number"], t["from"], span["proof"], brief(row), h.parts(row)[0]["tag"])
        for ending in (e for e in h.endings if e["timeline"] == t["number"] and e["status"] == 200):
            call = ending.get("last_call") if ending["rollout"] not in h.cancelled(t["number"]) else None
            while call in rows:
                yield trained[call] == 1, (f"trained {trained[call]} times", t["number"], brief(rows[call]))
                call = h.requests[h.parts(rows[call])[0]["tag"]]["parent"]


@check("adoption: tokens go to one call only, never after `abandon`, and across a restore only if saved")
def adopted_once(h):
    owners = defaultdict(set)
    for number in h.rows:
        for call, row in h.inherited(number).items():
            for piece in h.parts(row):
                owners[h.save_every and number, id(piece)].add(call)
    for a, parts, row in h.received():
        life = h.save_every and a["timeline"]  # Each restore of saved tokens may use them once.
        for piece in parts:
            owners[life, id(piece)].add(a["id"])
        yield all(len(owners[life, id(piece)]) == 1 for piece in parts), ("twice", a)
        if a["id"] not in h.inherited(a["timeline"]):
            stray = [piece for piece in parts if not h.may_have(a["timeline"], row["rollout"], piece)]
            yield not stray, ("across a restore", a, stray[:1])
        for word in h.abandons:
            if (word["rollout"], word["timeline"]) == (row["rollout"], a["timeline"]) and word["ended"] < a[
                "began"
            ]:
                yield a["id"] in word["known"] or parts[0]["start"] > word["began"], ("after", word, a)


def adoptions(h):
    """(the dropped try, its retry, the first piece of its generation) wherever adoption is promised."""
    for (timeline, tag), tries in h.tries.items():
        begun = [
            p for p in h.made[tag] if tries[0]["began"] < p["start"] < tries[0]["ended"] and not p["before"]
        ]
        for a, retry in pairwise(tries):
            cut = h.holds.get(a.get("cut"), {})
            if len(begun) != 1 or a["id"] or a["status"] or "c1" not in cut or cut["c1"] - cut["p0"] > 20:
                break
            alone = (
                a["ended"] < retry["began"]
                and sum(b["began"] < retry["ended"] for b in tries) == tries.index(retry) + 1
            )
            known = cut["noticed"] or (a["marked"] and retry["marked"])
            said = any(
                w["rollout"] == h.rollout(a) and w["began"] < retry["ended"] and w["ended"] > a["began"]
                for w in h.abandons
            )
            calm = not h.faults_in(tries[0]["began"] - 10, retry["ended"]) and retry["began"] < cut["c0"] + 5
            if not (alone and known and calm) or said:
                break
            if retry["id"] and (timeline, retry["id"]) in h.got and retry["id"] in h.rows.get(timeline, ()):
                yield a, retry, begun[0]


def adopted_if(wanted):
    def cases(h):
        for a, retry, piece in adoptions(h):
            parts = h.parts(h.rows[retry["timeline"]][retry["id"]])
            if wanted(
                h.requests[a["tag"]]["dialect"] in ("completions", "generate"), piece["finish"] == "abort"
            ):
                yield parts[0] is piece, (h.requests[a["tag"]]["dialect"], times(h.holds[a["cut"]]), a, retry)

    return cases


check("adoption: the retry of a dropped call gets its generation")(adopted_if(lambda ids, aborted: not ids))
check("adoption: so does that of a call of token ids")(adopted_if(lambda ids, aborted: ids))
check("adoption: so does that of a reply that went on after an abort")(
    adopted_if(lambda ids, aborted: aborted)
)


@check("aborts: a reply is its pieces, each made from those before it, and ends where it would have")
def joined(h):
    for a, parts, row in h.received():
        request, made = h.requests[a["tag"]], ""
        for piece in parts:
            yield piece["prompt"] == request["prompt"] + made, ("from another prompt", a, piece)
            made += piece["made"]
        length = min(request["length"], request["limit"], request["stop_at"] + len(STOP))
        fine = (row["prompt_token_ids"], row["token_ids"]) == (ids_of(request["prompt"]), ids_of(made))
        fine = fine and len(made) == length and a["tokens"] in (None, made)
        yield fine and a["text"] == made.removesuffix(END).removesuffix(STOP), (a, made, length, len(parts))


def restored_rolls(h, timeline, call, piece):
    """The rolling checkpoints that have the call or the piece, and whose restores led to that timeline."""
    while source := h.numbered[timeline]["from"]:
        c = h.named[source]
        saved = h.save_every and piece["start"] < h.numbered[timeline]["began"]
        if c["rolling"] and (call in h.inherited(timeline) or call in c["unconfirmed"] or saved):
            yield c
        timeline = c["timeline"]


def after_restore(h, roll, asked, allowed):
    """A version from after the opening gives way to a bound: one that was in force from `asked` to then.

    So may one that came and went between the two.
    """
    changes = [(0, 0, None), *h.weights, (NEVER, NEVER, None)]
    lives = [(version, began, after[1]) for (began, _, version), after in pairwise(changes)]
    kept = [life for life in lives if life[1] < roll["p1"]]
    bounds = [life for life in kept if life[2] > min(asked, roll["p0"])]
    found = []
    for label in allowed:
        name = label[0] or label[1]
        since = min((began for version, began, _ in kept if version == name), default=NEVER)
        found += [label] * (since < NEVER)
        if not any(version == name and done < min(asked, roll["p0"]) for _, done, version in changes):
            found += [(None, version) for version, began, _ in bounds if began < since]
    return found


@check("aborts: no generation starts again, and each piece has the weight version that lasted through it")
def went_on(h):
    by_tag = grouped(h.attempts, lambda a: a["tag"])
    for a, parts, row in h.received():
        tries = by_tag[a["tag"]]
        if len(tries) == 1 and not h.faults_in(a["began"] - 10, a["at"]):
            yield sum(not piece["before"] for piece in h.made[a["tag"]]) == 1, (a, h.made[a["tag"]])
        asked = since = min(b["began"] for b in tries)
        bounds = []
        for at, piece in enumerate(parts):
            starts = [*(later["start"] for later in parts[at + 1 :]), a["ended"]]
            # A chunk of a stream may have only a bound, if the version changed during its request.
            rest = [piece, *takewhile(lambda later: later.get("streamed"), parts[at + 1 :])]
            whole = labels_allowed(h, since, piece | {"end": rest[-1]["end"]}, starts[len(rest) - 1])
            bounds = (bounds if piece.get("streamed") else []) + [label for label in whole if not label[0]]
            allowed = labels_allowed(h, since, piece, starts[0]) + bounds
            for roll in restored_rolls(h, a["timeline"], a["id"], piece):
                allowed = after_restore(h, roll, asked, allowed)
            labels = {label_at(row, piece["before"] + token) for token in range(len(piece["made"]) or 1)}
            yield labels <= {*allowed}, (allowed, row["weight_versions"], piece)
            since = piece["end"]


@check("engines: once a change is answered, no new generation goes to a server that is not listed")
def engines(h):
    first = {}
    for a in h.attempts:
        first[a["tag"]] = min(first.get(a["tag"], NEVER), a["began"])
    for change, after in pairwise([*h.engines, {"began": NEVER}]):
        if "told" in change:
            yield change["status"] == 200 and change["told"]["upstreams"] == change["urls"], change
        for piece in h.pieces.values():
            if change["ended"] < first.get(piece["tag"], 0) and piece["start"] < after["began"]:
                yield piece["url"] in change["urls"], (change, piece)


@check("errors: an agent gets a reply, a 503, or a 410 with a cause; and the cluster recovers")
def errors(h):
    for a in (a for a in h.attempts if a["status"] not in (None, 200)):
        ended = a["code"] in ("rollout_ended", "call_abandoned") and h.rollout(a) in h.cancelled(
            a["timeline"]
        )
        yield a["status"] == 503 or ended, a
        if a["code"] in ("call_replaced", "overtaken"):
            yield len(h.tries[a["timeline"], a["tag"]]) > 1, ("by no other try", a)
    yield from ((e["status"] == 200 or e["rollout"] in h.cancelled(e["timeline"]), e) for e in h.endings)
    yield from ((False, problem) for problem in h.stuck)


def judge_rolls(record):
    history, verdicts = History(record), {}
    for name, function in CHECKS.items():
        cases = list(function(history))
        verdicts[f"rolls: {name}"] = len(cases), [why for held, why in cases if not held]
    return verdicts
