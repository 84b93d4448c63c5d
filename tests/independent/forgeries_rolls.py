"""Shows that each check of `checks_rolls` can fail, by planting one violation at a time in a real record."""

from tests.independent.checks_rolls import CHECKS, History, adoptions
from tests.independent.forgeries import try_each

FORGERIES = []


def forges(*starts_of_names):
    names = [next(name for name in CHECKS if name.startswith(start)) for start in starts_of_names]
    return lambda function: FORGERIES.extend((name, function) for name in names)


def cut_rows(h, kind):
    """(roll, cut, row, receipt) for rows that were received once, away from faults."""
    for c in (c for c in h.committed if c["rolling"]):
        for row in (row for row in c["rows"] if row["kind"] == kind and row["rollout"] in c["cuts"]):
            got = h.got.get((c["timeline"], row["id"]), [])
            if len(got) == 1 and not h.struck(got[0]) and row["id"] not in h.inherited(c["timeline"]):
                yield c, c["cuts"][row["rollout"]], row, got[0]


@forges("archives")
def lose_a_saved_row(h):
    h.moves[0]["after"][0]["calls"] = h.moves[0]["after"][0]["calls"][1:]


@forges("1 exact: has every call")
def drop_a_delivered_row(h):
    c, _, row, _ = next(cut_rows(h, "delivered"))
    c["rows"].remove(row)


@forges("1 exact: has every held")
def drop_the_held_rows(h):
    for c in h.committed:
        c["rows"] = [row for row in c["rows"] if row["kind"] != "held"]


@forges("1 exact: has no row", "2 durable")
def keep_a_call_that_its_client_left(h):
    h.attempts.remove(next(cut_rows(h, "delivered"))[3])


@forges("1 exact: has no row")
def keep_a_call_from_after_the_hold(h):
    _, cut, _, receipt = next(cut_rows(h, "held"))
    receipt["began"] = cut["p1"] + 0.001


@forges("1 exact: no reply")
def answer_in_a_hold(h):
    _, cut, _, receipt = next(cut_rows(h, "delivered"))
    receipt["earliest"] = receipt["at"] = (cut["p1"] + cut["c0"]) / 2


@forges("1 exact: a roll lists")
def forget_a_cut_rollout(h):
    next(cut_rows(h, "delivered"))[0]["rollouts"].pop()


@forges("2 durable")
def lose_a_received_reply(h):
    next(row for a, _, row in h.received() if not h.struck(a))["fate"] = "abandoned"


@forges("3 continuous: a restore")
def bring_back_a_discarded_call(h):
    kept = h.inherited(h.closed[1]["number"])
    h.closed[1]["rows"].append(
        next(r | {"rollout": "back"} for r in h.closed[0]["rows"] if r["id"] not in kept)
    )


@forges("3 continuous: a restored agent")
def generate_an_owed_reply_again(h):
    for a in h.receipts:
        a["id"] += "-new" * (a["id"] in h.inherited(a["timeline"]))


@forges("3 and 4")
def link_to_another_call(h):
    row = next(row for _, _, row in h.received() if row["parent"]["id"])
    row["parent"] = row["parent"] | {"id": row["id"]}


@forges("5 refused: a roll")
def commit_with_rollouts_uncut(h):
    next(c for c in h.committed if c["rolling"])["early"].append({"state": "committed"})


@forges("5 refused: a roll")
def lapse_with_no_long_wait(h):
    short = (cut for c, cut, _, _ in cut_rows(h, "delivered") if cut["c1"] - h.kept_since(c, cut) < 4)
    calm = next(cut for cut in short if not h.faults_in(cut["p0"] - 10, cut["c1"]))
    h.holds[calm["id"]]["state"] = "lapsed"


@forges("5 refused: no call")
def hold_a_reply_too_long(h):
    h.receipts[-1]["at"] += 100


@forges("6 seen")
def train_on_an_unread_reply(h):
    t, sample = next((t, s) for t in h.closed for s in h.with_deleted(t, "samples") if s["state"] != "live")
    t["read"][sample["rollout"]] = []


@forges("adoption: tokens")
def adopt_twice(h):
    (_, _, one), *_, (_, _, other) = (x for x in h.received() if x[0]["timeline"] == 1)
    other["logprobs"] = one["logprobs"]


@forges("adoption: tokens")
def adopt_across_a_restore(h):
    parts = next(
        parts for a, parts, _ in new_replies(h) if parts[0]["start"] > h.numbered[a["timeline"]]["began"]
    )
    parts[0]["start"] = 1


def new_replies(h):
    return (
        x for x in h.received() if x[0]["timeline"] > 1 and x[0]["id"] not in h.inherited(x[0]["timeline"])
    )


@forges("adoption: tokens")
def use_tokens_that_were_saved_after_the_cut(h):
    firsts = ((parts[0], h.numbered[a["timeline"]]["began"]) for a, parts, _ in new_replies(h))
    piece, began = next((piece, began) for piece, began in firsts if piece["start"] < began)
    piece["end"] = began


@forges("adoption: tokens")
def use_an_inherited_replys_tokens(h):
    a, _, row = next(new_replies(h))
    next(iter(h.inherited(a["timeline"]).values()))["logprobs"] = row["logprobs"]


@forges("adoption: tokens")
def adopt_after_abandon(h):
    a, parts, row = next(h.received())
    word = {"rollout": row["rollout"], "timeline": a["timeline"], "known": []}
    h.abandons.append(word | {"began": parts[0]["start"] + 1, "ended": 0})


@forges("adoption: the retry", "adoption: so does that of a call", "adoption: so does that of a reply")
def generate_afresh(h):
    for _, retry, piece in list(adoptions(h)):
        h.pieces[str(number := len(h.pieces) + 1)] = piece | {"start": retry["ended"]}
        h.rows[retry["timeline"]][retry["id"]]["logprobs"] = [-number / 1024]


@forges("aborts: a reply")
def lose_a_token_at_the_join(h):
    _, parts, row = next(x for x in h.received() if len(x[1]) > 1)
    row["token_ids"] = [token for at, token in enumerate(row["token_ids"]) if at != parts[1]["before"]]


@forges("aborts: no generation")
def mislabel_a_piece(h):
    next(h.received())[2]["weight_versions"] = [{"version": "?", "start": 0, "end": 99}]


@forges("aborts: no generation")
def start_again(h):
    for number, piece in list(h.pieces.items()):
        h.pieces[f"again {number}"] = piece


@forges("engines")
def use_a_removed_server(h):
    for piece in h.pieces.values():
        piece["url"] = "removed"


@forges("errors")
def fail_a_call(h):
    h.attempts[0]["status"] = 500


def try_forgeries_of_rolls(record, verdicts):
    return try_each(FORGERIES, CHECKS, History, record, verdicts, "rolls: ")
