"""A directory and an archive with every kind of thing that 8dc032c or, with `--later`, 87efc90 could store.

    python -m tests.independent.older_kinds OLD_ROLLBOOK [--later] [--keep COMMIT]

Each kind is written twice. The rollouts named `cold-` pass through snapshots and the index, by `hurried/`.
Those named `warm-` come after a restart at the usual pace, and stay as frames in the log.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

from tests.independent import older
from tests.independent.model import Model
from tests.independent.probe import RETRY
from tests.independent.probe_rolling import Roll, trained
from tests.independent.wire import PATHS, Exchange
from tests.support.ports import port_block

AGES = ("cold", "warm")
NAMES = [f"{age}-{kind}" for age in AGES for kind in ("pause", "roll", "restored")]
LATER_NAMES = [f"{age}-on-a-base" for age in AGES]
METADATA = {f"rollout-{number}": "é" for number in range(200)}
NO_ENGINE = "http://127.0.0.1:1/v1"
LISTED = "http://127.0.0.1:1/listed/v1"
KEYED = {"Idempotency-Key": "k", "x-stainless-retry-count": 0}


class TokenModel(Model):
    """It also takes prompts of token ids. Settings never name its port, since new ones void a stored list."""

    def __init__(self, port):
        super().__init__(port)
        self.url, self.true_url = NO_ENGINE, self.url

    def generate(self, request, headers):
        if "messages" in request:
            return super().generate(request, headers)
        prompt, tokens = request["prompt"], [next(self.numbers), 7]
        choice = {"index": 0, "text": "a b", "finish_reason": "stop", "token_ids": tokens}
        choice["logprobs"] = {"token_logprobs": [-0.5, -0.25], "tokens": ["a", " b"]}
        usage = {"prompt_tokens": len(prompt), "completion_tokens": 2, "total_tokens": len(prompt) + 2}
        return 200, {"id": "upstream-id", "choices": [choice | {"prompt_token_ids": prompt}], "usage": usage}


def use_model(b):
    b.equal(b.cluster.ask("PUT", "/v1/engines", {"upstreams": [b.model.true_url]}).status, 200, "the engines")


def say_ids(b, rollout, ids):
    """(id, the prompt and its reply)."""
    if rollout.endswith("generate"):
        path, body = "generate", {"input_ids": ids}
    else:
        path, body = "v1/completions", {"model": "m", "prompt": ids, "return_token_ids": True}
    answer = Exchange(b.cluster.urls[0], "POST", f"/r/{rollout}/{path}", b.cluster.key(rollout), body).done()
    call = answer.json.get("meta_info", answer.json)["id"]
    b.settled(rollout, call)
    return call, ids + (answer.json.get("output_ids") or answer.json["choices"][0]["token_ids"])


def chain(b, rollout, dialect="chat", length=2):
    """(its last call, its turns)."""
    turns = []
    for turn in range(length):
        call, text = b.say(rollout, turns := [*turns, f"{rollout}-{turn}"], dialect=dialect)
        turns = [*turns, text]
    return call, turns


def write_calls(b, age):
    """Gives what each agent has, by the end of its rollout's id."""
    has = {dialect: chain(b, f"{age}-{dialect}", dialect) for dialect in PATHS}
    for kind in ("completions", "generate"):
        has[kind] = say_ids(b, f"{age}-{kind}", [*say_ids(b, f"{age}-{kind}", [1, 2, 3])[1], 4])
    b.post("weights", version=f"{age}-1", request_id=f"{age}-weights")
    first, _ = b.say(f"{age}-previous", ["first"], dialect="responses")
    has["previous"] = b.say(f"{age}-previous", ["second"], dialect="responses", previous_response_id=first)
    turns = [*chain(b, f"{age}-prefill", "messages", 1)[1], "more"]
    call, text = b.say(f"{age}-prefill", [*turns, "Well: "], dialect="messages")
    has["prefill"] = call, [*turns, f"Well: {text}"]
    has["keyed"] = b.say(f"{age}-keyed", ["keyed"], KEYED)
    b.say(f"{age}-keyed", ["keyed"], KEYED | RETRY)
    has["counted"] = b.say(f"{age}-counted", ["counted"], RETRY)
    b.say(f"{age}-lookalikes", ["lookalikes lookalike"])
    b.say(
        f"{age}-lookalikes",
        ["lookalikes lookalike", b.say(f"{age}-lookalikes", ["lookalikes lookalike"])[1], "ambiguous"],
    )
    b.say(f"{age}-unresolved", ["a", "nobody said this", "b"])
    b.say(f"{age}-tool", ["tool tool"])
    b.send(f"{age}-failed", ["failed status=400"]).done()
    for ending in ("finish", "cancel"):
        call, _ = chain(b, f"{age}-{ending}")
        b.post(f"rollouts/{age}-{ending}/{ending}", last_call=call)
    for kind in ("receipt", "receipt-ended"):
        answer = b.send(f"{age}-{kind}", ["aside"], {"Rollbook-Receipts": "none"}).done()
        b.say(f"{age}-{kind}", ["main"], {"Rollbook-Receipts": answer.headers["rollbook-receipt"]})
    b.post(f"rollouts/{age}-receipt-ended/finish", metadata={"reward": 0.5})
    b.post(f"rollouts/{age}-unborn/cancel")
    chain(b, f"{age}-deleted")
    b.post(f"rollouts/{age}-deleted/finish")
    b.equal(b.cluster.ask("DELETE", f"/v1/rollouts/{age}-deleted").status, 200, "a deletion")
    has["unread"] = chain(b, f"{age}-unread")
    has["discarded"] = chain(b, f"{age}-discarded", length=1)
    for kind in ("without", "uncut"):
        chain(b, f"{age}-{kind}", length=1)
    turns, call = b.in_doubt(f"{age}-doubt")
    has["doubt"] = call, [*turns, b.model.seen(turns[0].split()[0])[0]["text"]]
    return has


def write_checkpoints(b, age, has):
    held, left, carried = (b.generating(r, r) for r in (f"{age}-held", f"{age}-left", f"{age}-carried"))
    b.step(f"{age}-pause", "prepare", request_id=age)
    b.release(f"{age}-held")
    b.release(f"{age}-left", held=2)
    left.close(reset=True)
    b.await_fates(f"{age}-left", "abandoned")
    told = b.step(f"{age}-pause", "commit", metadata=METADATA, without=[f"{age}-without"])
    b.equal(told, (200, "committed"), "the pause")
    b.release(f"{age}-carried")
    has["held"], _ = held.done().reply, carried.done()
    b.step(f"{age}-aborted", "prepare")
    b.step(f"{age}-aborted", "abort")

    cut = b.generating(f"{age}-cut", f"{age}-cut")
    roll = Roll(b, f"{age}-roll")
    b.post("weights", version=f"{age}-2")
    for line in b.rows(f"checkpoints/{roll.name}/uncut?epoch={roll.epoch}"):
        if line["rollout"] != f"{age}-uncut":
            hold = roll.hold(line["rollout"])
            if line["rollout"] == f"{age}-cut":
                b.release(f"{age}-cut", held=1)
            b.equal(roll.release(hold), "cut", line["rollout"])
    has["cut"] = cut.done().reply
    told = roll.ask("commit", without=[f"{age}-uncut"], metadata={"step": 1})
    b.equal(told["state"], "committed", "the roll")

    turns = [*has["discarded"][1], "on"]
    has["discarded"] = [*turns, b.say(f"{age}-discarded", turns)[1]]
    b.equal(b.step(f"{age}-pause", "restore")[0], 200, "restore")
    call, turns = has["unread"]
    has["unread"] = call, b.say(f"{age}-unread", [*turns[:2], "another way"])[0]
    b.post(f"rollouts/{age}-unread/ack", call=has["unread"][1])  # Only a reply with a proof is trained on.
    b.equal(call in trained(b, f"{age}-unread"), False, "a call that is left behind")
    for verb in ("prepare", "commit"):
        b.step(f"{age}-restored", verb)


def write_later_calls(b, age):
    has = {kind: chain(b, f"{age}-{kind}") for kind in ("stranger", "pruned", "diverged")}
    has["rekeyed"] = b.say(f"{age}-rekeyed", ["rekeyed"], KEYED)
    has["asked"] = b.in_doubt(f"{age}-asked")
    b.say(f"{age}-pruned", ["a summary", has["pruned"][1][-1], "on"])
    b.say(f"{age}-beaten", ["beaten"])
    b.say(f"{age}-beaten", ["beaten", b.say(f"{age}-beaten", ["beaten"])[1], "on"])
    return has


def write_on_a_base(b, age, has):
    """Goes on from a loaded checkpoint, with what only a restored agent or a late try leaves behind."""
    name, archive = f"{age}-pause", str(b.cluster.folder / "archive")
    b.equal(b.post(f"checkpoints/{name}/save", to=archive).status, 200, "save")
    b.equal(b.cluster.ask("DELETE", f"/v1/checkpoints/{name}?request_id={age}").status, 200, "a deletion")
    b.equal(b.post(f"checkpoints/{name}/load", whole=True, **{"from": archive}).status, 200, "a load")
    b.equal(b.step(name, "restore", request_id=f"{age}-restore")[0], 200, "restore")
    b.say(f"{age}-stranger", [*has["stranger"][1], "on", "nobody said this", "on"])
    b.say(f"{age}-diverged", [*has["diverged"][1][:2], "another way"])
    b.say(f"{age}-rekeyed", ["rekeyed"], {"Idempotency-Key": "fresh"})
    b.say(f"{age}-asked", has["asked"][0])
    b.say(f"{age}-overtaken", ["overtaken"], RETRY)
    late = b.send(f"{age}-overtaken", ["overtaken"], {"x-stainless-retry-count": 0}).done()
    b.equal(late.code, "overtaken", "a late try")
    for verb in ("prepare", "commit"):
        b.step(f"{age}-on-a-base", verb)


def read(b, names, ledger=True):
    found = older.read(b, names, ledger)
    return found | {(path := f"checkpoints/{name}/unconfirmed"): b.rows(path) for name in names}


def write(b, later):
    names = NAMES + LATER_NAMES * later
    facts, cluster = {"names": names}, b.cluster
    use_model(b)
    for age in AGES:
        facts[age] = write_calls(b, age) | (write_later_calls(b, age) if later else {})
        write_checkpoints(b, age, facts[age])
        if later:
            write_on_a_base(b, age, facts[age])
        if cluster.hurried:
            time.sleep(3)  # So that rollouts are offloaded.
            cluster.stop()
            cluster.hurried = False
            cluster.start()
    for name in names:
        b.equal(b.post(f"checkpoints/{name}/save", to=str(cluster.folder / "archive")).status, 200, "save")
    b.equal(cluster.ask("DELETE", f"/v1/checkpoints/{b.checkpoint()}").status, 200, "a deletion")
    facts["cursor"] = b.rows("endings")[-1]["cursor"]
    b.post("rollouts/warm-tool/finish", metadata={"reward": 1})
    cluster.ask("PUT", "/v1/engines", {"upstreams": [LISTED], "request_id": "engines"})
    return facts | {"seen": read(b, names)}


def go_on(b, age, has, owed):
    """`owed` is the rollout whose reply the checkpoint held."""

    def parent(kind, turns, **more):
        return b.row(f"{age}-{kind}", b.say(f"{age}-{kind}", turns, **more)[0])["parent"]["id"]

    for kind, dialect in [*zip(PATHS, PATHS, strict=True), ("prefill", "messages"), ("doubt", "chat")]:
        b.equal(parent(kind, [*has[kind][1], "on"], dialect=dialect), has[kind][0], f"{age}-{kind} goes on")
    for kind in ("completions", "generate"):
        call, _ = say_ids(b, f"{age}-{kind}", [*has[kind][1], 5])
        b.equal(b.row(f"{age}-{kind}", call)["parent"]["id"], has[kind][0], f"{age}-{kind} goes on")
    call = has["previous"][0]
    b.equal(parent("previous", ["on"], dialect="responses", previous_response_id=call), call, "previous")
    b.equal(list(b.say(f"{age}-{owed}", [f"{age}-{owed} hold "])), has[owed], f"what {age}-{owed} is owed")
    again = {"x-stainless-retry-count": 2}
    b.equal(list(b.say(f"{age}-keyed", ["keyed"], KEYED | again)), has["keyed"], "a keyed retry")
    b.equal(list(b.say(f"{age}-counted", ["counted"], again)), has["counted"], "a marked retry")
    for kind in ("finish", "cancel", "unborn", "without" if owed == "held" else "uncut"):
        b.equal(b.send(f"{age}-{kind}", ["more"]).done().status, 410, f"{age}-{kind}")


def go_on_from_each(b, facts):
    for age in AGES:
        for kind, owed in (("pause", "held"), ("roll", "cut")):
            b.equal(b.step(f"{age}-{kind}", "restore")[0], 200, "restore")
            go_on(b, age, facts[age], owed)
        b.equal(b.get("weights").json["version"], f"{age}-1", "the weight version")
        b.equal(b.step(f"{age}-restored", "restore")[0], 200, "restore")
        unread, read_instead = facts[age]["unread"]
        found = trained(b, f"{age}-unread")
        b.equal((unread in found, read_instead in found), (False, True), "a call that was left behind")
    for verb in ("prepare", "commit"):
        b.step(name := f"new-{len(b.cluster.hosts)}", verb)
    b.equal(b.post(f"checkpoints/{name}/save", to=str(b.cluster.folder / "archive")).status, 200, "a save")
    for command in (["verify", "--dir", b.cluster.dir], ["archive", "verify", b.cluster.folder / "archive"]):
        done = b.cluster.tool(*command)
        b.equal(done.returncode, 0, f"{command}: {done.stdout}{done.stderr}")


def reopen(b, facts):
    cluster, archive, names = b.cluster, str(b.cluster.folder / "archive"), facts.get("names", NAMES)
    older.same(b, read(b, names), facts["seen"], "reopened", dropped=lambda sample: False)
    b.equal([e["rollout"] for e in b.rows(f"endings?cursor={facts['cursor']}")], ["warm-tool"], "a cursor")
    b.equal(b.get("engines").json["upstreams"], [LISTED], "the engines")
    use_model(b)
    go_on(b, "warm", facts["warm"], "held")
    for age in AGES:
        b.equal(b.send(f"{age}-deleted", ["more"]).done().status, 410, "a deleted rollout")
        answer = b.send(f"{age}-discarded", [*facts[age]["discarded"], "more"]).done()
        b.equal(answer.code, "discarded_history", "a discarded history")
    for name in names:
        b.equal(b.post(f"checkpoints/{name}/save", to=archive).status, 200, "a save of what is saved")
    go_on_from_each(b, facts)
    cluster.stop()
    cluster.start()
    older.same(b, read(b, names, ledger=False), facts["seen"], "reopened twice", dropped=lambda sample: False)

    cluster.replace((1, 1))
    use_model(b)
    for name in names:
        b.equal(b.post(f"checkpoints/{name}/load", **{"from": archive}).status, 200, "a load")
    older.same(b, read(b, names, ledger=False), facts["seen"], "loaded", dropped=lambda sample: False)
    go_on_from_each(b, facts)


def open_again(folder, port):
    facts = json.loads((folder / "facts.json").read_text())
    return older.drive(older.PROGRAM, folder, port, "sqlite", lambda b: reopen(b, facts), model=TokenModel)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("--later", action="store_true", help="for 87efc90")
    parser.add_argument("--keep", metavar="COMMIT")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, port_block() as port:
        folder = Path(name)

        def script(b):
            (folder / "facts.json").write_text(json.dumps(write(b, options.later)))

        old = older.drive(options.old, folder, port, "sqlite", script, hurried=True, model=TokenModel)
        if options.keep:
            older.keep(options.keep, folder, port)
        new = open_again(folder, port)
    print(*old.failures, *new.failures, f"{len(new.failures)} of {new.cases} broken", sep="\n")
    return bool(old.failures or new.failures)


if __name__ == "__main__":
    sys.exit(main())
