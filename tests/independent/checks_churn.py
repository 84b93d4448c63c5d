"""Judges a record against what the manual says of deleting, compacting, explaining and changing hosts."""

from collections import defaultdict

from tests.independent.checks import brief, check
from tests.independent.churn import EMPTY_MIB

LEFT_OUT = ("after_close", "carried", "abandoned", "owed", "discarded", "deleted")


@check("retention: an ended rollout is deleted when asked, also twice, and takes no more calls")
def obeyed(h):
    for d in h.deletions:
        for status, answer in d.get("answers", []):
            states = {result["name"]: result["state"] for result in answer.get("results", [])}
            yield status == 200 and states == dict.fromkeys(d["rollouts"], "deleted"), (d["rollouts"], answer)
    yield from ((late[1] in (410, 503, None), late) for late in h.late_calls)
    yield from ((status == 410, ("for an ended timeline", status)) for status in h.late_deletions)


@check("retention: a deleted rollout is in no listing, ending or later checkpoint")
def stays_deleted(h):
    views = [
        (c["name"], c["timeline"], c["p0"], {r["rollout"] for r in c["rows"] + c["rollouts"]})
        for c in h.committed
    ]
    views += [("endings", f["timeline"], f["began"], f["rollouts"]) for f in h.feeds]
    views += [("calls or samples", t["number"], float("inf"), t.get("listed", [])) for t in h.closed]
    views.append(("after a restart", len(h.timelines), float("inf"), h.record.get("relisted", [])))
    for where, timeline, moment, listed in views:
        if gone := h.deleted(timeline, moment):
            yield gone.isdisjoint(listed), (where, timeline, sorted(gone.intersection(listed)))


@check("retention: a rollout deleted in a pause is whole in that checkpoint")
def kept_by_its_pause(h):
    for c in h.committed:
        kept = {row["id"] for row in c["rows"]}
        for d in h.deletions:
            if d["timeline"] == c["timeline"] and c["p1"] < d["began"] < c["c1"]:
                for row in d["rows"]:
                    receipt = h.got[c["timeline"]].get(row["id"])
                    if receipt and receipt["at"] < c["p1"] and row["fate"] == "delivered":
                        yield row["id"] in kept, (c["name"], brief(row))


@check("retention: a restore brings back what was deleted after its checkpoint")
def brought_back(h):
    for t in h.timelines[1:]:
        gone = {rollout for d in h.deletions if d["timeline"] < t["number"] for rollout in d["rollouts"]}
        listed = {row["id"]: row for row in t["first_rows"]}
        for call, row in h.inherited(t["number"]).items():
            if row["rollout"] in gone:
                same = all(
                    listed.get(call, {}).get(key) == row[key] for key in ("reply", "token_ids", "parent")
                )
                yield same, (t["number"], brief(row), brief(listed.get(call)))


@check("retention: the checkpoints left are the last N, and the others can be neither read nor restored")
def last_kept(h):
    order, gone = [c["name"] for c in h.checkpoints], set()
    for note in h.catalogues:
        alive = [c["name"] for c in h.committed if c["c1"] < note["at"] and c["name"] not in gone]
        gone.update(note["asked"].get("names", []))
        if (n := note["asked"].get("keep_last")) and len(alive) >= n:
            gone.update(order[: order.index(alive[-n])])
        committed = {name for name, state in note["listed"].items() if state == "committed"}
        yield committed == set(alive) - gone and gone.isdisjoint(note["listed"]), (alive, note)
        yield all(status == 200 for status, _ in note.get("answers", [])), note
        yield from ((status == 404, note) for status in note.get("statuses", []))


@check("compaction: most shards dropped segments under load, and the disk comes back")
def compacted(h):
    if "disk" in h.record:
        shards = {drop["shard"] for drop in h.drops}
        yield len(shards) > 3, ("only these shards dropped a segment", shards)
        yield h.disk[1] <= EMPTY_MIB, ("MiB on a host at most, and in a copy once all was deleted", h.disk)
        yield not h.leftovers, h.leftovers[:2]


def reasons_to_lack(h, c, call, last):
    """A checkpoint keeps an ended rollout's unconfirmed calls unlisted, so the clients must show a cause."""
    if call in c["unconfirmed"]:
        return ["unconfirmed"]
    tags = {a["tag"] for a in h.receipts if a["id"] == call}
    if last and not tags:  # No client got its id, and a row with no reply does not name its request.
        own = (tag for tag, request in h.requests.items() if request["rollout"] == last["rollout"])
        tags = {tag for tag in own if h.tag(last) in (None, tag)}
    tries = (a for tag in tags for a in h.by_tag[tag] if a["began"] < c["c1"])
    unsure = (a for a in tries if not a["id"] or (a["id"] == call and h.unknowable(a)))
    rollouts = {h.requests[a["tag"]]["rollout"] for a in unsure} - {r["rollout"] for r in c["rollouts"]}
    ended = any(h.was_ended(rollout, c["timeline"], c["c1"]) for rollout in rollouts)
    return [*LEFT_OUT, "unconfirmed"] if ended else LEFT_OUT


@check("explain: agrees with the checkpoint's rows, and gives back the request")
def explained(h):
    rows = {c["name"]: {row["id"]: row for row in c["rows"]} for c in h.committed}
    ledger, asked = defaultdict(dict), {receipt["id"]: receipt["tag"] for receipt in h.receipts}
    for t in h.closed:
        ledger[t["number"]] = {row["id"]: row for row in t["rows"]}
    for e in h.explanations:
        timeline, told = h.named[e["name"]]["timeline"], e["told"]
        if not ledger[timeline]:
            continue
        row, last = rows[e["name"]].get(e["call"]), ledger[timeline].get(e["call"])
        deleted = last and last["rollout"] in h.deleted(timeline, e["ended"], "began")
        if e["status"] != 200:
            yield e["status"] == 404 and not row and (deleted or not last), e
            continue
        verdict = told["checkpoint"]
        reasons = [row["kind"]] if row else reasons_to_lack(h, h.named[e["name"]], e["call"], last)
        yield verdict["holds"] == bool(row) and verdict["reason"] in reasons, e
        if told["fate"] == "deleted" or verdict["reason"] == "deleted":
            yield deleted or not last, e
        elif last and told["fate"] != "open":
            yield told["fate"] != "discarded" and last["rollout"] not in h.deleted(timeline, e["began"]), e
        if row:
            yield told["parent"] == row["parent"], (e, brief(row))
        if last and not deleted and e["call"] in asked:
            turns = h.requests[asked[e["call"]]]["turns"]
            new = turns[-1:] if told["parent"]["link"] == "verified" else turns
            yield told.get("padding_intact") and told["turns"] == new, e


@check("hosts: each change ends even, with three copies of each shard, or one on each host")
def even(h):
    for change in (change for change in h.changes if "ended" in change):
        hosts = change["hosts"]["hosts"]
        active = [host for host in hosts if host["state"] == "active"]
        for key, total in (("copies", 6 * min(3, len(active))), ("leads", 6)):
            shares = [host[key] for host in active]
            yield sum(shares) == total and max(shares) - min(shares) < 2, (key, change)
        members = sum(host["etcd"] for host in hosts)
        yield sum(host["etcd"] for host in active) == members in (0, 3 if len(active) > 2 else 1), change


@check("hosts: with no fault, a change fails no call and refuses no checkpoint")
def calm(h):
    cancelled = {e["rollout"] for e in h.endings if e["verb"] == "cancel"}
    cancelled |= {r for c in h.checkpoints for r in c.get("final", {}).get("doubted", [])}
    for began, ended in h.calm:
        for a in h.attempts:
            if began < a["began"] and a["ended"] < ended and a["conduct"] == "stay" and not a.get("stopped"):
                ended_by_us = a["status"] == 410 and h.requests[a["tag"]]["rollout"] in cancelled
                # A retry causes that, and the try before the retry is judged here too.
                overtaken = a.get("code") == "overtaken" and h.was_overtaken(a)
                yield a["id"] or ended_by_us or overtaken, a
        for c in h.checkpoints:
            if began < c["p0"] < ended:
                yield (
                    c["final"].get("state") == "committed" or c["final"].get("reason") == "in_doubt",
                    c["final"],
                )


@check("verify: finds nothing wrong with a sound cluster")
def verified(h):
    yield from ((found[1] == 0, found) for found in h.verifications)
