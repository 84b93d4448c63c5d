"""Shows that each check can fail, by planting one violation at a time in a copy of a real record."""

from collections import Counter
from itertools import islice

from tests.independent import checks_churn, checks_early  # noqa: F401
from tests.independent.checks import CHECKS, History

FORGERIES = []


def forges(start_of_name):
    (name,) = (name for name in CHECKS if name.startswith(start_of_name))
    return lambda function: FORGERIES.append((name, function))


def pick(holders, wanted):
    return next((holder, row) for holder in holders for row in holder["rows"] if wanted(holder, row))


def received(h, timeline, row):
    return row["id"] in h.got[timeline] and not h.unknowable(h.got[timeline][row["id"]])


@forges("1 exact: holds every call")
def drop_a_delivered_row(h):
    c, row = pick(h.committed, lambda c, r: r["kind"] == "delivered" and received(h, c["timeline"], r))
    c["rows"].remove(row)


@forges("1 exact: holds every held")
def drop_the_held_rows(h):
    pick(h.committed, lambda c, r: r["kind"] == "held")
    for c in h.committed:
        c["rows"] = [row for row in c["rows"] if row["kind"] != "held"]


@forges("1 exact: holds no")
def keep_an_abandoned_call(h):
    _, row = pick(h.closed, lambda t, r: r["fate"] == "abandoned" and not r["reply"])
    h.committed[-1]["rows"].append(row | {"kind": "held"})


@forges("1 exact: holds no")
def keep_a_later_call(h):
    last = h.committed[-1]
    c = h.committed[0]
    c["rows"].append(next(r for r in last["rows"] if h.generation(r)["start"] > c["c1"]) | {"kind": "held"})


@forges("1 exact: a checkpoint never")
def change_a_checkpoint(h):
    next(c for c in h.committed if c.get("later"))["later"][0]["epoch"] += 1


@forges("early: a rollout")
def reach_a_quiet_rollout(h):
    c = next(c for c in h.pauses if c.get("quiet"))
    receipt = next(a for a in h.receipts if h.requests[a["tag"]]["rollout"] not in c["quiet"][0][1])
    receipt["at"] = receipt["earliest"] = (c["quiet"][0][0] + c["c0"]) / 2


@forges("early: a checkpoint")
def take_later_weights(h):
    c = next(c for c in h.committed if "told" in c)
    c["final"]["weight_version"] = "later"


@forges("1 exact: in a pause")
def leak_a_reply(h):
    h.receipts[0]["at"] = h.receipts[0]["earliest"] = (h.pauses[0]["p1"] + h.pauses[0]["c0"]) / 2


@forges("2 durable: every")
def lose_a_reply(h):
    t, row = pick(h.closed, lambda t, r: received(h, t["number"], r))
    t["rows"].remove(row)


@forges("2 durable: rows")
def change_a_token(h):
    row = pick(h.closed, lambda t, r: r["reply"])[1]
    row["token_ids"] = [row["token_ids"][0] ^ 1, *row["token_ids"][1:]]


@forges("fates")
def deliver_to_nobody(h):
    pick(h.closed, lambda t, r: r["fate"] == "abandoned" and not r["reply"])[1]["fate"] = "delivered"


@forges("3 continuous: a restore shows")
def bring_back_a_discarded_call(h):
    t = h.closed[-1]
    t["rows"].append(pick(h.closed[:-1], lambda _, r: r["id"] not in h.inherited(t["number"]))[1])


@forges("3 continuous: a restored agent")
def generate_an_owed_reply_anew(h):
    pick([h.named[t["from"]] for t in h.timelines[1:]], lambda c, r: r["kind"] == "held")
    for receipt in h.receipts:
        receipt["id"] += "x"


@forges("3 continuous: a faithful")
def lose_a_link(h):
    excused = {None} | {receipt["id"] for receipt in h.receipts if h.disowned(receipt)}
    row = pick(h.closed, lambda t, r: r["reply"] and r["parent"]["id"] not in excused)[1]
    row["parent"] = {"link": "unresolved", "id": None, "reason": "no_match"}


@forges("4 never wrong")
def link_to_another_call(h):
    row = pick(h.closed, lambda t, r: r["reply"] and r["parent"]["id"])[1]
    row["parent"] = row["parent"] | {"id": row["id"]}


@forges("5 refused: a worker")
def commit_without_a_worker(h):
    c = h.committed[0]
    h.faults.append({"kind": "kill", "urls": ["any"], "began": c["p1"] + 1e-6, "struck": c["c0"] - 1e-6})


@forges("5 refused: only")
def refuse_for_a_vanished_client(h):
    h.checkpoints[0]["final"] = h.checkpoints[0]["final"] | {"doubted": ["never struck"]}


@forges("1 exact: holds every call")
def doubt_a_reply_that_was_acknowledged(h):
    c, row = pick(h.committed, lambda c, r: r["kind"] == "delivered" and received(h, c["timeline"], r))
    c["rows"].remove(row)
    c["unconfirmed"].append(row["id"])


@forges("6 seen: under faults, a rollout")
def train_on_an_unread_reply(h):
    def unread(t, row):
        alone = len(h.made[h.tag(row)]) == 1 and row["fate"] == "delivered"
        return alone and row["id"] not in t.get("read", [row["id"]]) and row["rollout"] in t["ended"]

    t, row = pick(h.closed, unread)
    t["samples"].append({"state": "finished", "calls": [row["id"]]})


@forges("6 seen: under faults, each")
def leave_out_a_finished_rollout(h):
    t = h.closed[0]
    done = next(
        s["rollout"] for s in t.get("samples", []) if s["state"] == "finished" and len(s["calls"]) > 1
    )
    t["samples"] = [sample for sample in t["samples"] if sample["rollout"] != done]


@forges("5 refused: no call")
def wait_too_long(h):
    h.attempts[0]["sent"] -= 30.5


@forges("errors")
def answer_500(h):
    h.attempts[0] |= {"status": 500, "code": None}


@forges("recovery")
def never_recover(h):
    h.stuck.append("no checkpoint")


@forges("draining")
def drop_the_calls_of_a_draining_worker(h):
    next(f for f in h.faults if "draining" in f).pop("exited", None)
    for attempt in h.attempts:
        attempt["status"] = None


@forges("draining")
def refuse_for_a_worker_that_drains(h):
    f = next(f for f in h.faults if "draining" in f)
    h.checkpoints.append(
        {"p0": f["began"], "p1": f["began"] + 0.1, "final": {"reason": "worker_unreachable"}}
    )


@forges("archives")
def load_a_sample_less(h):
    move = h.moves[0]
    move["after"] = [side | {"samples": side["samples"][1:]} for side in move["after"]]


@forges("samples")
def train_twice(h):
    samples = next(t["samples"] for t in h.closed if t.get("samples"))
    samples.extend(list(samples))


@forges("samples")
def train_on_a_prompt(h):
    sample = next(t["samples"] for t in h.closed if t.get("samples"))[0]
    sample["loss_mask"] = [1, *sample["loss_mask"][1:]]


@forges("6 seen: under faults, a rollout")
def train_on_an_unread_reply_to_a_request_that_was_made_again(h):
    def unread(t, row):
        again = row["reply"] and len(h.made[h.tag(row)]) > 1 and not h.requests[h.tag(row)]["lookalike"]
        # A call whose generation was adopted has the very reply that was read.
        same = (r["id"] for r in t["rows"] if h.generation(r) is h.generation(row))
        return again and "read" in t and not set(same) & set(t["read"])

    t, row = pick(h.closed, unread)
    t["samples"].append({"state": "finished", "calls": [row["id"]]})


@forges("weights")
def mislabel_the_weights(h):
    pick(h.closed, lambda t, r: r["reply"] and any(w[2] for w in h.weights))[1]["weight_version"] = "other"


@forges("1 exact: holds every call")
def delete_what_nobody_asked_to(h):
    h.deletions.remove(
        next(d for c, d in deleted_before(h) if any(received(h, c["timeline"], r) for r in d["rows"]))
    )


@forges("1 exact: holds every call")
def keep_half_of_a_deleted_rollout(h):
    def twice(c, d):
        got = Counter(r["rollout"] for r in d["rows"] if received(h, c["timeline"], r))
        return [r for r in d["rows"] if got[r["rollout"]] > 1 and received(h, c["timeline"], r)]

    c, rows = next((c, twice(c, d)) for c, d in deleted_before(h) if twice(c, d))
    c["rows"].append(rows[0] | {"kind": "delivered"})


def deleted_before(h):
    pairs = ((c, d) for c in h.committed for d in h.deletions if d["timeline"] == c["timeline"])
    return ((c, d) for c, d in pairs if d.get("ended", c["p0"]) < c["p0"] and d["rows"])


@forges("2 durable: every")
def lose_a_reply_before_its_deletion(h):
    t, row = pick(
        h.closed, lambda t, r: received(h, t["number"], r) and r["rollout"] in h.deleted(t["number"], 1e18)
    )
    t["rows"].remove(row)


@forges("retention: an ended")
def keep_an_ended_rollout(h):
    h.deletions[0]["answers"] = [
        (200, {"results": [{"name": h.deletions[0]["rollouts"][0], "state": "kept"}]})
    ]


@forges("retention: an ended")
def serve_a_deleted_rollout(h):
    h.late_calls[0][1] = 200


@forges("retention: an ended")
def obey_a_deletion_for_an_ended_timeline(h):
    h.late_deletions[0] = 200


@forges("retention: a deleted")
def checkpoint_a_deleted_rollout(h):
    c, d = next(deleted_before(h))
    c["rows"].append(d["rows"][0])


@forges("retention: a deleted")
def feed_a_deleted_rollout(h):
    feed = next(f for f in h.feeds if h.deleted(f["timeline"], f["began"]))
    feed["rollouts"] = list(h.deleted(feed["timeline"], feed["began"]))[:1]


@forges("retention: a deleted")
def forget_a_deletion_in_a_restart(h):
    next(d for d in h.deletions if d["timeline"] == len(h.timelines))
    h.record["relisted"] = list(h.deleted(len(h.timelines), 1e18))


@forges("retention: a rollout deleted in a pause")
def delete_from_the_paused_checkpoint(h):
    for c in h.committed:
        c["rows"] = [r for r in c["rows"] if r["rollout"] not in h.deleted(c["timeline"], c["c1"], "began")]


@forges("retention: a restore")
def leave_them_deleted(h):
    for t in h.timelines[1:]:
        t["first_rows"] = [r for r in t["first_rows"] if r["rollout"] not in h.deleted(t["number"] - 1, 1e18)]


@forges("retention: the checkpoints")
def delete_one_too_many(h):
    listed = h.catalogues[-1]["listed"]
    del listed[next(name for name in listed if listed[name] == "committed")]


@forges("retention: the checkpoints")
def list_a_deleted_checkpoint(h):
    h.catalogues[-1]["listed"][next(c["name"] for c in h.committed if "left_behind" in c)] = "committed"


@forges("retention: the checkpoints")
def restore_a_deleted_checkpoint(h):
    next(note for note in h.catalogues if note.get("statuses"))["statuses"][-1] = 200


@forges("compaction")
def never_drop_a_segment(h):
    h.drops.clear()


@forges("compaction")
def keep_the_disk(h):
    h.record["disk"] = [500, 500]


def explanation(h, wanted):
    return next(e for e in h.explanations if e["status"] == 200 and wanted(e["told"]))


@forges("explain")
def explain_a_row_away(h):
    e = explanation(h, lambda told: told["checkpoint"]["holds"])
    e["told"]["checkpoint"] = {"holds": False, "reason": "carried"}


@forges("explain")
def explain_a_later_call_as_unconfirmed(h):
    e = explanation(h, lambda told: told["checkpoint"]["reason"] == "after_close")
    e["told"] |= {"arrived_at": 1, "rollout": "ended"}
    e["told"]["checkpoint"] = {"holds": False, "reason": "unconfirmed"}


@forges("explain")
def explain_an_unconfirmed_call_as_later(h):
    e = explanation(h, lambda told: told["checkpoint"]["reason"] == "after_close")
    h.named[e["name"]]["unconfirmed"].append(e["call"])


@forges("explain")
def forget_a_call_that_a_checkpoint_holds(h):
    explanation(h, lambda told: told["checkpoint"]["holds"])["status"] = 404


@forges("explain")
def garble_the_requests(h):
    for e in h.explanations:
        e["told"]["padding_intact"] = False


@forges("hosts: each")
def lose_a_copy_in_a_move(h):
    change = h.changes[0]
    first, *others = change["hosts"]["hosts"]
    change["hosts"] = {"hosts": [first | {"copies": first["copies"] - 1}, *others]}


@forges("hosts: with no fault")
def fail_a_call_in_a_move(h):
    began, ended = h.calm[0]
    calm = (a for a in h.attempts if began < a["began"] and a["ended"] < ended and a["conduct"] == "stay")
    next(a for a in calm if a["id"]).update(id=None, status=503)


@forges("verify")
def find_damage(h):
    h.verifications.append(("forged", 1, ""))


def only_try(h):
    ended = {e["rollout"] for e in h.endings} | {r for c in h.checkpoints for r in c["final"]["doubted"]}
    return next(a for a in h.receipts if not h.rivals(a) and h.requests[a["tag"]]["rollout"] not in ended)


@forges("errors")
def end_a_call_that_nobody_retried(h):
    only_try(h).update(status=410, code="call_abandoned")


@forges("errors")
def end_a_call_before_its_rollout_ends(h):
    receipt = only_try(h)
    receipt.update(status=410, code="rollout_ended")
    rollout = h.requests[receipt["tag"]]["rollout"]
    h.endings.append({"rollout": rollout, "timeline": receipt["timeline"], "began": receipt["at"] + 1})


@forges("errors")
def overtake_an_only_try(h):
    only_try(h).update(status=503, code="overtaken", retry_after="1")


@forges("stall")
def understate_the_stall(h):
    for c in h.committed:
        c["final"] = c["final"] | {"stall": c["final"]["stall"] | {"closed_s": -1}}


def copy_of(value, depth=4):
    """Down to the rows. What is inside a row is shared, so a forgery replaces it and does not edit it."""
    if isinstance(value, dict):
        return {key: copy_of(item, depth - 1) for key, item in value.items()} if depth else dict(value)
    return [copy_of(item, depth - 1) for item in value] if isinstance(value, list) and depth else value


def try_forgeries(record, verdicts):
    return try_each(FORGERIES, CHECKS, History, record, verdicts)


def try_each(forgeries, checks, history, record, verdicts, prefix=""):
    """(forgeries tried, those that went unnoticed). One is skipped if its check had no case to spoil."""
    tried, unnoticed = 0, []
    for name, forge in forgeries:
        cases, violations = verdicts[prefix + name]
        forged = copy_of(record)
        try:
            forge(history(forged))
        except (StopIteration, IndexError):
            continue
        if cases:
            tried += 1
            found = (why for held, why in checks[name](history(forged)) if not held)
            if not list(islice(found, len(violations), len(violations) + 1)):
                unnoticed.append(forge.__name__)
    return tried, unnoticed


class Checklist:
    """Checks of one kind of record, each followed by forgeries that it must notice."""

    def __init__(self, subject, history):
        self.subject, self.history, self.checks, self.forgeries = subject, history, {}, []

    def check(self, name):
        return lambda function: self.checks.setdefault(f"{self.subject}: {name}", function)

    def forgery(self, function):
        """For the check above it."""
        self.forgeries.append((list(self.checks)[-1], function))

    def judge(self, record):
        history, verdicts = self.history(record), {}
        for name, function in self.checks.items():
            cases = list(function(history))
            verdicts[name] = len(cases), [why for held, why in cases if not held]
        noticed = try_each(self.forgeries, self.checks, self.history, record, verdicts)
        return verdicts | {f"{self.subject}: the checker notices forgeries": noticed}
