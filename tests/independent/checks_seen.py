"""Judges a record of stories against the sixth promise, and shows that each of these checks can fail."""

import copy

CHECKS, PROOFS = {}, ("acked", "quoted", "echoed")


def check(name):
    return lambda function: CHECKS.setdefault(name, function)


def place(view):
    return view["rollout"], f"after {view['steps']} steps", view["where"]


@check("6 seen: an ended rollout trains on no reply that its agent's process lacks")
def no_phantom(record):
    for view in (view for view in record["views"] if "read" in view):
        for call, _ in view["trained"]:
            yield call in view["read"] + view["excused"], (*place(view), call)


@check("6 seen: an acked call and its ancestors are trained on, each once")
def nothing_lost(record):
    for view in record["views"]:
        trained = [call for call, _ in view["trained"]]
        yield sorted(trained) == view["in_samples"], (*place(view), trained, view["in_samples"])
        yield from ((call in trained, (*place(view), call)) for call in view.get("used", ()))


@check("6 seen: each call has the proof, or the reason to be left out, that the rules give")
def by_the_rules(record):
    for view in record["views"]:
        have = (view["left_out"] or {}) | dict(view["trained"])
        for call, want in view["verdicts"].items():
            unlisted = view["left_out"] is None and want not in PROOFS and call not in have
            yield unlisted or have.get(call) == want, (*place(view), call, have.get(call), "wanted", want)
        for call, _ in view["trained"]:
            yield call in view["verdicts"], (*place(view), call, "is not delivered")


@check("1 exact: rows are the delivered and owed calls, and an unconfirmed call is in no list")
def rows(record):
    for view in record["views"]:
        for call in view["rows"].keys() | view["fates"].keys():
            have, fate = view["rows"].get(call), view["fates"].get(call)
            if fate in ("delivered", "owed"):
                fine = have == ("held" if call in view.get("held", ()) else fate)
            elif fate == "unconfirmed" or view["where"] != "the run":
                fine = have is None and call not in (view["left_out"] or ())
            else:
                replayed = have == "owed" and call in view["restored"] and fate in ("in doubt", "given up")
                fine = replayed or (have in ("abandoned", "in_doubt") and fate is not None)
            yield fine, (*place(view), call, have, "wanted", fate)


@check("1 exact: a checkpoint lists the rollouts to resume, and its unconfirmed calls")
def lists(record):
    yield from ((have == want, (name, rollout, have, want)) for name, rollout, have, want in record["lists"])


@check("stories: links, replays, endings and 410s are as the rules say")
def answers(record):
    for what, have, fine, rollout, steps in record["answers"]:
        yield fine, (rollout, f"after {steps} steps", "wanted", what, "got", have)


def spoil(record, wanted, change):
    view = next(view for view in record["views"] if wanted(view))
    record["views"] = [change(view := copy.deepcopy(view)) or view]


def train_on(reason):
    """Plants a reply that its process never read, and that was left out for this reason."""

    def unread(view):
        known = view["read"] + view["excused"] if "read" in view else view["verdicts"]
        return [call for call, why in view["verdicts"].items() if why == reason and call not in known]

    return lambda record: spoil(record, unread, lambda v: v["trained"].append((unread(v)[0], "quoted")))


def relabel(old, new):
    def change(view):
        view["trained"] = [(call, new if proof == old else proof) for call, proof in view["trained"]]
        view["left_out"] = {call: new if why == old else why for call, why in view["left_out"].items()}

    return lambda record: spoil(record, lambda v: v["left_out"] and old in v["verdicts"].values(), change)


def drop_a_used_call(record):
    def change(view):
        view["trained"] = [pair for pair in view["trained"] if pair[0] != view["used"][0]]
        view["in_samples"].remove(view["used"][0])

    spoil(record, lambda view: view.get("used"), change)


def train_twice(record):
    spoil(record, lambda view: view["trained"], lambda view: view["trained"].append(view["trained"][0]))


def guess_an_unconfirmed_call_in(record):
    def unsure(view):
        return {call: "delivered" for call, fate in view["fates"].items() if fate == "unconfirmed"}

    spoil(record, unsure, lambda view: view["rows"].update(unsure(view)))


def omit_a_rollout_with_no_call(record):
    wanted = next(want for _, rollout, _, want in record["lists"] if rollout and want and want[0][0] is None)
    record["lists"] = [["forged", "forged", [], wanted]]


FORGERIES = [(no_phantom, train_on(reason)) for reason in ("superseded", "unproven")]
FORGERIES += [(by_the_rules, relabel(old, "socket")) for old in (*PROOFS, "unproven")]
FORGERIES += [(by_the_rules, relabel("superseded", "unproven"))]
FORGERIES += [(nothing_lost, drop_a_used_call), (nothing_lost, train_twice)]
FORGERIES += [(rows, guess_an_unconfirmed_call_in), (lists, omit_a_rollout_with_no_call)]


def judge_stories(record):
    """{promise: (cases, violations)}. A forgery is skipped if the record has nothing for it to spoil."""
    verdicts, tried, unnoticed = {}, 0, []
    for name, function in CHECKS.items():
        cases = list(function(record))
        first = {why[0] if function is not lists else why[1]: why for held, why in cases[::-1] if not held}
        verdicts[name] = len(cases), list(first.values())[::-1]
    for number, (function, forge) in enumerate(FORGERIES):
        try:
            forge(forged := dict(record))
        except StopIteration:
            continue
        tried += 1
        unnoticed += [number] * all(held for held, _ in function(forged))
    return verdicts | {"the checker notices forged stories": (tried, unnoticed)}
