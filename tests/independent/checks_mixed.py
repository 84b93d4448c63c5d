"""What a record of `mixed` must show beyond `checks_lives`, and a forgery for each of those checks."""

import hashlib
from collections import Counter
from itertools import groupby, pairwise

from tests.independent.checks import brief
from tests.independent.checks_lives import History, life_of, trained
from tests.independent.checks_rolls import NEVER, grouped
from tests.independent.forgeries import Checklist
from tests.independent.mixed import REPLY_TOKENS

MIXED = Checklist("mixed", History)
check, forgery = MIXED.check, MIXED.forgery


def present(h, attempts):
    return (a for a in attempts if a["ended"] < h.end_of(a)["began"])


def drawn(h):
    """(receipt, its generation, its rollout's settings)"""
    for a in present(h, h.receipts):
        yield a, h.generations[a["reply"]["text"]], h.starts.get(a["rollout"], {})


def model_of(a):
    return "judge" if a["judged"] else "policy"


@check("models: a name picks its table's servers and pins, and the row says so through every restore")
def routed(h):
    for a, made, _ in drawn(h):
        yield made["server"] == h.servers[model_of(a)], (a, made["server"])
        if a["judged"]:
            yield (
                (made["model"], made["temperature"]) == ("judge", 0),
                (a, made["model"], made["temperature"]),
            )
    for rows in [t["rows"] for t in h.closed] + [c["calls"] for c in h.named.values()]:
        for row in (row for row in rows if any(present(h, h.got.get(row["id"], ())))):
            want = model_of(h.got[row["id"]][0]), not h.untrained(row["id"])
            yield (row["served_by"], row["train"]) == want, brief(row)


@forgery
def ask_the_policy_for_a_verdict(h):
    next(made for a, made, _ in drawn(h) if a["judged"])["server"] = h.servers["policy"]


@forgery
def forget_who_served(h):
    for row in h.closed[-1]["rows"]:
        row["served_by"] = "policy"


@check(
    "models: no judge's or validation's reply is trained on, even if acked, and no sample joins two models"
)
def untrained(h):
    for samples in [e["samples"] for e in h.rewarded] + [c["samples"] for c in h.named.values()]:
        for call in (call for call in trained(samples) if h.got[call]):
            yield not h.untrained(call), h.got[call][0]
        for sample in samples:
            models = {model_of(h.got[span["call"]][0]) for span in sample["spans"] if h.got[span["call"]]}
            yield models <= {sample["served_by"]}, (sample["rollout"], sample["served_by"], sample["spans"])


@forgery
def train_on_a_verdict(h):
    h.got[trained(next(e["samples"] for e in h.rewarded if e["samples"]))[0]][0]["judged"] = True


@forgery
def train_on_validation(h):
    h.starts[next(e for e in h.rewarded if e["samples"])["rollout"]] = {"train": False}


@check("start: a repeat is harmless, others are refused, and the settings last through rewinds and archives")
def started(h):
    for rollout, *answers in h.restarts:
        yield answers == [200, 200, "already_started"], (rollout, answers)
    for a, made, settings in (each for each in drawn(h) if not each[0]["judged"]):
        want = settings.get("model", made["model"]), settings.get("sampling", {}).get("temperature", 1)
        yield (made["model"], made["temperature"]) == want, (a, settings, made["model"], made["temperature"])


@forgery
def take_other_settings(h):
    h.restarts[0][3] = 200


@forgery
def lose_the_settings_in_a_restore(h):
    later = (made for a, made, settings in drawn(h) if a["timeline"] > 1 and "sampling" in settings)
    next(made for made in later if made["temperature"])["temperature"] = 1


@check("adapters: the servers are asked for the name that was last given, or that a restore brought back")
def adapters(h):
    changes, tries = (
        [(0, 0, None), *h.adapters, (NEVER, NEVER, None)],
        grouped(h.attempts, lambda a: a["tag"]),
    )
    for a, made, settings in drawn(h):
        if not a["judged"] and "model" not in settings:
            asked = min(b["began"] for b in tries[a["tag"]])
            names = [
                now[2] or "m" for now, then in pairwise(changes) if now[0] < made["start"] and asked < then[1]
            ]
            yield made["model"] in names, (a, made["model"], names)


@forgery
def ask_for_an_unloaded_adapter(h):
    next(made for _, made, _ in drawn(h) if made["model"] == "step-1")["model"] = "m"


def budget_of(h, rollout):
    settings = h.starts.get(rollout, {})
    return settings.get("max_calls") or settings.get("max_tokens", NEVER) / REPLY_TOKENS


def past_budget(h):
    """New calls of agents that had used more than their budget. The last reply may have been unsettled."""
    first = {a["tag"]: a for a in sorted(h.attempts, key=lambda a: -a["began"])}
    for a in present(h, first.values()):
        spent = sum(not h.got[call][0]["judged"] for call in a["used"])
        if a["status"] not in (None, 503) and not a["judged"] and spent > budget_of(h, a["rollout"]):
            yield a


@check("budgets: a new call is refused once the budget is spent and no sooner, and never a judge's")
def budgets(h):
    yield from ((a["code"] == "budget_spent", a) for a in past_budget(h))
    served = grouped((a for a in h.attempts if not a["judged"]), life_of)
    made = grouped(h.generations.values(), lambda made: made["tag"])
    for a in present(h, (a for a in h.attempts if a["code"] == "budget_spent")):
        yield a["status"] == 400 and not a["judged"], a
        yield not any(a["began"] < each["start"] < a["ended"] for each in made[a["tag"]]), ("generated", a)
        base = h.ends.get((a["timeline"], a["rollout"], a["life"] - 1)) or next(
            t for t in h.timelines if t["number"] == a["timeline"]
        )
        rows = h.named[base["from"]]["calls"] if "from" in base else ()
        had = {row["id"] for row in rows if row["rollout"] == a["rollout"] and row["served_by"] == "policy"}
        had |= {call for call in a["used"] if not h.got[call][0]["judged"]}
        # Old agents that are still served spend it too, and a relay may take a reply that its agent left.
        since = (b for life, own in served.items() if life[1] == a["rollout"] for b in own)
        since = [b for b in since if base.get("began", 0) < b["ended"] and b["began"] < a["ended"]]
        had |= {b["reply"]["id"] for b in since if b["reply"]}
        unseen = sum(b["relayed"] and not b["stayed"] for b in since)
        yield len(had) + unseen >= budget_of(h, a["rollout"]), (len(had), h.starts.get(a["rollout"]), a)


@forgery
def refuse_too_soon(h):
    a = next(present(h, (a for a in h.attempts if a["code"] == "budget_spent")))
    h.starts[a["rollout"]] = {"max_calls": 999}


@forgery
def overspend(h):
    h.starts[max(h.receipts, key=lambda a: len(a["used"]))["rollout"]] = {"max_calls": 1}


@check("ranks: each ending is read once, by its group's rank, through repartitions, restores and loads")
def ranks(h):
    for read in h.reads:
        digest = hashlib.blake2b(read["rollout"].partition(".")[0].encode(), digest_size=8).digest()
        yield int.from_bytes(digest) % read["world"] == read["rank"], read
    for t in (t for t in h.closed if "ended_by_then" in t):
        times = Counter(t["followed"])
        ended = {sample["rollout"] for sample in t["samples"] if sample["state"] != "live"}
        ended |= {
            e["rollout"]
            for e in h.endings
            if e["status"] == 200 and e["timeline"] == t["number"] and e["ended"] < t["read_at"]
        }
        for rollout in ended | times.keys():
            yield (
                times[rollout] == 1 and rollout in t["ended_by_then"],
                (t["number"], rollout, times[rollout]),
            )


@forgery
def give_an_ending_to_another_rank(h):
    h.reads[0]["rank"] += 1


@forgery
def give_an_ending_twice(h):
    h.closed[-1]["followed"].append(h.closed[-1]["followed"][0])


@forgery
def skip_an_ending(h):
    h.closed[-1]["followed"].remove(h.rewarded[-1]["rollout"])


@check("a failed save: 424 with the committed checkpoint, which a repeat then saves")
def failed_save(h):
    for save in (save for save in h.failed_saves if save["told"].get("state") != "refused"):
        told = save["told"]
        have = save["status"], told.get("state"), told.get("saved"), "error" in told
        yield have == (424, "committed", False, True), save
        again = h.named.get(save["name"], {}).get("final", {})
        yield (again.get("saved"), again.get("digest")) == (True, told.get("digest")), (save, again)


@forgery
def say_that_it_is_saved(h):
    next(save for save in h.failed_saves if save["status"] == 424)["told"]["saved"] = True


def lost_racks(h):
    return (f for f in h.faults if "rack" in f["kind"] and "committed" in f)


def beside_a_lost_rack(h):
    """(a call on another rack outside any checkpoint, how long it waited for anything but its model)"""
    for f in lost_racks(h):
        for a in (a for a in h.attempts if f["began"] < a["ended"] and a["began"] < f["asked"]):
            if (
                not a["relayed"]
                and a["url"] not in f["urls"]
                and a["stayed"]
                and a["ended"] < h.end_of(a)["began"]
            ):
                made = h.generations[a["reply"]["text"]] if a["reply"] else {"seconds": 0}
                yield a, min(a["ended"], f["asked"]) - max(a["began"], f["began"]) - made["seconds"]


@check("racks: calls on the other racks wait under 3 s, and a checkpoint commits within 15 s")
def racks(h):
    yield from (
        (waited < 3 and a["status"] not in (None, 503), (f"{waited:.2f} s", a))
        for a, waited in beside_a_lost_rack(h)
    )
    for f in (f for f in lost_racks(h) if "kill" in f["kind"]):
        yield f["committed"] - f["asked"] < 15, (f"{f['committed'] - f['asked']:.1f} s", f)


@forgery
def stall_the_other_racks(h):
    for a, _ in list(beside_a_lost_rack(h)):
        a["began"], a["ended"] = a["began"] - 5, a["ended"] + 5


@forgery
def commit_late(h):
    next(f for f in lost_racks(h) if "kill" in f["kind"])["committed"] += 15


def kept_out(h):
    """(a worker's URL, from when, until when), as several statuses in a row agree."""
    for url in {url for status in h.statuses for url in status["urls"]}:
        for out, run in groupby(h.statuses, lambda status, url=url: url in status["urls"]):
            if out and len(run := list(run)) > 2:
                yield url, run[0]["ended"], run[-1]["began"]


def troubled(h, name, moment):
    return any(
        f["began"] < moment
        and (f["host"] == name.split("/")[0] or len(f["urls"]) > 1 or "control" in f["kind"])
        for f in h.faults
    )


@check("quarantine: only a troubled worker, and at most a third; it serves no call, and checkpoints commit")
def quarantine(h):
    for status in (status for status in h.statuses if status["out"]):
        own = [name for name, reason in status["out"].items() if reason != "operator"]
        yield len(own) <= status["workers"] / 3, status
        yield all(troubled(h, name, status["ended"]) for name in status["out"]), status
    for url, since, until in kept_out(h):
        for a in (a for a in h.attempts if a["url"] == url and since + 1 < a["began"] < a["ended"] < until):
            yield a["status"] in (None, 503), (since, until, a)
    for f in (f for f in h.faults if f["kind"] == "slow host" and "committed" in f):
        yield f["committed"] - f["asked"] < 15, (f"{f['committed'] - f['asked']:.1f} s", f)
        yield any(url in f["urls"] for url, _, _ in kept_out(h)), ("another was kept out", f)


@forgery
def keep_a_sound_worker_out(h):
    h.statuses[0]["out"] = {"h0/w0": "slow"}


@forgery
def serve_in_quarantine(h):
    url, since, until = next(each for each in kept_out(h) if each[2] > each[1] + 2)
    h.receipts[0] |= {"url": url, "began": since + 1.5, "ended": until - 0.1}


@check("exec: a stream comes whole through faults; overload: each 503 says when to ask again")
def relayed(h):
    for a in (a for a in h.attempts if a["relayed"] and a["stream"] and a["status"] == 200):
        made = h.generations.get((a["reply"] or {}).get("text"), {})
        yield made.get("tag") == a["tag"] or a["ended"] > h.end_of(a)["began"], a
    for a in (a for a in h.attempts if a["code"] in ("ledger_busy", "worker_busy")):
        yield 1 <= float(a["retry_after"] or 0) <= 18, a


@forgery
def refuse_with_no_advice(h):
    h.attempts[0] |= {"code": "ledger_busy", "retry_after": None}


@forgery
def break_a_stream(h):
    next(a for a in present(h, h.receipts) if a["relayed"] and a["stream"])["reply"] = None
