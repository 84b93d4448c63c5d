"""Model calls, line by line: keys, odd input, parents and the table of repeats."""

import itertools
import os
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from tests.independent.cluster import send_signal, until
from tests.independent.probe import RETRY, probe
from tests.independent.wire import PATHS, Exchange, request_body


@probe("cluster.json, keys and ids")
def keys(b):
    c, url = b.cluster, b.cluster.urls[0]
    b.equal((c.dir / "cluster.json").stat().st_mode & 0o777, 0o600, "mode of cluster.json")
    for host in c.hosts:
        b.equal(os.getpgid(c.health(host["workers"][0]).json["pid"]), host["pid"], "a worker's group")
        b.equal(Path(host["dir"]).is_absolute() and Path(host["command"][0]).is_absolute(), True, "paths")
    body, path = request_body("chat", ["keys"]), "/r/keys/v1/chat/completions"
    for key, status in [(c.token, 200), (c.key("keys"), 200), (c.key("other"), 401), (None, 401), ("é", 401)]:
        b.equal(Exchange(url, "POST", path, key, body).done().status, status, "a bearer key")
    b.equal(
        Exchange(url, "POST", path, None, body, {"x-api-key": c.key("keys")}).done().status, 200, "x-api-key"
    )
    b.equal({"authorization", "x-api-key"} & b.model.requests["keys"][1].keys(), set(), "keys sent upstream")
    for route in ("/v1/status", "/metrics", "/v1/rollouts/keys/calls", "/v1/checkpoints"):
        b.equal(
            Exchange(url, "GET", route, c.key("keys")).done().status, 401, f"{route} with a rollout's key"
        )
        b.equal(Exchange(url, "GET", route, c.token).done().status, 200, route)
    b.equal(
        Exchange(url, "GET", "/r/keys/v1/models", c.key("keys")).done().json["data"][0]["id"], "m", "models"
    )
    for name in ("0", "a" * 200, "A.b_c:d-e", "a..", "v1", "calls", "prepare"):
        call, _ = b.say(name, ["ids"])
        b.equal(b.row(name, call)["rollout"], name, "an odd rollout id")
        b.equal(
            [b.step(name, "prepare"), b.step(name, "commit")], [(200, "prepared"), (200, "committed")], name
        )
    for name in ("a" * 201, "-a", "a%20b", "a%0A"):
        b.equal(b.send(name, ["ids"]).done().status in (400, 401), True, f"rollout id {name}")
        b.equal(b.step(name, "prepare"), (400, "invalid_checkpoint"), f"checkpoint name {name}")
    quoted = Exchange(url, "POST", "/r/a%3Ab/v1/chat/completions", c.key("a:b"), body).done()
    b.equal(quoted.status, 200, "a percent-encoded colon")


@probe("what goes upstream, and odd requests")
def upstream(b):
    extra = {"seed": 2**63, "temperature": 0.7, "chat_template_kwargs": {"x": [1, None]}, "top_logprobs": 2}
    b.say("up", ["up1"], stream=True, stream_options={"include_usage": True}, logprobs=True, **extra)
    sent = b.model.requests["up1"][0]
    b.equal({k: sent.get(k) for k in extra}, extra, "fields passed through")
    b.equal(
        [sent.get(k) for k in ("stream", "return_token_ids", "logprobs")], [None, True, True], "fields set"
    )
    for status, stream in itertools.product((400, 404, 422, 429), (False, True)):
        answer = b.send("up", [f"up2 status={status}"], stream=stream).done()
        b.equal((answer.status, answer.code), (status, 7), "an upstream 4xx")
    answer = b.send("up", ["up3 status=500"]).done()
    b.equal(
        (answer.status, "retry-after" in answer.headers, len(b.model.seen("up3"))), (503, True, 4), "a 5xx"
    )
    b.equal(b.say("up", ["up4 abort-once"])[1], b.model.seen("up4")[1]["text"], "an aborted generation")
    b.await_fates("up", "delivered", "delivered", *["abandoned"] * 9)
    for text in (
        "",
        " ",
        "nul \x00",
        "half \ud83d",
        "line \u2028\r\n\ndata: [DONE]",
        "long " + "y" * 3_000_000,
    ):
        rollout = b.fresh()
        call, reply = b.say(rollout, [text], stream=True)
        b.equal(
            b.row(rollout, b.say(rollout, [text, reply, "go"])[0])["parent"]["id"],
            call,
            f"after {text!r:.20}",
        )
    for more in (
        {"n": 1},
        {"n": None},
        {"stream": None},
        {"tools": []},
        {"tools": None},
        {"seed": 2**70},
        {"stop": []},
    ):
        b.equal(b.send("odd", ["odd"], **more).done().status, 200, f"a request with {more}")
    for body in (b"", b"[]", b"{", b"\xff", {}, {"messages": []}, {"messages": "x"}, {"messages": [None]}):
        b.equal(b.cluster.call("odd", body).done().status, 400, f"the body {body}")
    b.equal(b.send("odd", ["odd"], n=2).done().status, 400, "n of 2")
    for key in ("k" * 2000, "é ☃", ""):
        b.equal(b.send("odd", ["odd"], {"Idempotency-Key": key}).done().status, 200, f"the key {key:.9}")
    for count in ("x", "-1", "9" * 30, "²"):
        b.equal(
            b.send("odd", ["odd"], {"x-stainless-retry-count": count}).done().status, 200, f"count {count}"
        )


@probe("parents")
def parents(b):
    def link(rollout, messages, **more):
        answer = b.cluster.call(rollout, {"model": "m", "messages": messages, **more}).done()
        parent = b.row(rollout, answer.reply[0])["parent"]
        return parent["id"] or parent["reason"] or parent["link"]

    def user(text):
        return {"role": "user", "content": text}

    first = b.cluster.call("par", {"model": "m", "messages": [user("par tool")]}).done().json
    call, said = first["id"], first["choices"][0]["message"]
    for arguments, want in [('{"s":"\\u00e9","n":1}', call), ('{"n": 2, "s": "é"}', "no_match")]:
        tool = {"id": "mine", "type": "function", "function": {"name": "run", "arguments": arguments}}
        result = {"role": "tool", "tool_call_id": "mine", "content": "ok"}
        b.equal(
            link("par", [user("par tool"), said | {"tool_calls": [tool], "refusal": None}, result]),
            want,
            arguments,
        )
    call, text = b.say("par", ["ab c"])
    said = {"role": "assistant", "content": text}
    blocks = user([{"type": "text", "text": "ab"}, {"type": "text", "text": " c"}])
    b.equal(link("par", [blocks, said, user("x")], temperature=1), call, "text blocks")
    b.equal(link("par", [user("ab c"), said]), call, "ending in the reply")
    b.equal(link("par", [user("ab"), user(" c"), said, user("x")]), "no_match", "a turn split in two")
    b.equal(link("par", [user("ab c") | {"name": "n"}, said, user("x")]), "no_match", "a name")
    b.equal(link("par2", [user("ab c"), said, user("x")]), "no_match", "another rollout's history")
    b.equal(
        link("par", [{"role": "system", "content": "s"}, user("a"), user("b")]), "root", "no assistant turn"
    )
    lookalikes = [b.say("par", ["tw lookalike"]) for _ in range(2)]
    b.equal(
        link("par", [user("tw lookalike"), said | {"content": lookalikes[0][1]}, user("x")]),
        "ambiguous",
        "lookalikes",
    )
    exchange = b.generating("par3", "lost", "lookalike")
    b.step("par", "prepare")
    b.release("lost", held=1)
    exchange.close()
    b.await_fates("par3", "abandoned")
    b.step("par", "abort")
    call, text = b.say("par3", ["lost hold lookalike"])
    b.equal(
        link("par3", [user("lost hold lookalike"), said | {"content": text}, user("x")]),
        call,
        "an unsent lookalike",
    )


@probe("the table of repeats")
def repeats(b):
    counted = ({"x-stainless-retry-count": count} for count in itertools.count())
    for marks in counted, itertools.repeat({"Idempotency-Key": "k"}):
        r, tag = b.fresh(), b.fresh()
        old, turns = b.generating(r, tag, headers=next(marks)), [f"{tag} hold "]
        b.step(r, "prepare")
        new = b.send(r, turns, next(marks), stream=True)
        told = old.done(20).status, old.code
        b.equal(told, (503, "call_replaced"), "open, marked: the earlier connection, in a pause")
        b.step(r, "commit")
        b.release(tag)
        call, text = new.done().reply
        b.await_fates(r, "abandoned", "delivered")
        b.equal(b.say(r, turns, next(marks)), (call, text), "delivered, marked")
        b.equal(b.say(r, turns, next(marks), stream=True), (call, text), "delivered, marked, a second time")
        b.equal(
            (len(b.model.seen(tag)), len(b.fates(r))),
            (1, 2),
            "an adoption's and two replays' generations and rows",
        )
        b.step(r + "b", "prepare")
        waiting = b.send(r, turns, next(marks))
        b.equal(waiting.wait(0.5), False, "a replay in a pause")
        b.step(r + "b", "commit")
        b.equal(waiting.done().reply, (call, text), "that replay, afterwards")
        b.say(r, [*turns, text, "child"])
        replayed = b.say(r, turns, next(marks))[0] == call
        b.equal(replayed, marks is not counted, "delivered with a child: only its key replays it")
    for what, headers, more in [
        ("unmarked", {}, {}),
        ("count 0", {"x-stainless-retry-count": 0}, {}),
        ("another key", RETRY | {"Idempotency-Key": "other"}, {}),
        ("the same key, another seed", {"Idempotency-Key": "k"}, {"seed": 1}),
    ]:
        call, _ = b.say(r := b.fresh(), ["rep"], {"Idempotency-Key": "k"})
        b.equal(b.say(r, ["rep"], headers, **more)[0] == call, False, f"delivered, {what}")
    r, tag = b.fresh(), b.fresh()
    both = [b.generating(r, tag), b.generating(r, tag)]
    both[0].close()
    b.await_fates(r, "abandoned", "open")
    both[0] = b.generating(r, tag, headers=RETRY)
    b.release(tag)
    b.equal(
        len({x.done().reply for x in both} - {None}), 2, "a retry prefers the abandoned call to the open one"
    )
    turns, call = b.in_doubt(r := b.fresh())
    racing = [b.send(r, turns) for _ in range(4)]
    b.equal(
        [x.done().reply[0] for x in racing].count(call), 1, "in doubt, unmarked: requests that got the replay"
    )
    b.settled(r, call)
    cut = b.send(r := b.fresh(), ["cut big"])
    until(lambda: b.fates(r) == ["abandoned"], "a reply that is never read to be cut off", 30)
    cut.close(reset=True)
    call, name = b.rows(f"rollouts/{r}/calls")[0]["id"], b.checkpoint()
    b.equal(b.say(r, ["cut big"])[0], call, "cut off, unmarked")
    b.equal(
        call in {row["id"] for row in b.rows(f"checkpoints/{name}/calls")}, False, "in the earlier checkpoint"
    )


@probe("no reply while only one host runs")
def two_copies(b):
    exchange = b.generating("copies", "copies", url=b.cluster.urls[0])
    others = [-host["pid"] for host in b.cluster.hosts[1:]]
    try:
        for group in others:
            send_signal(group, SIGSTOP)
        b.model.released["copies"].set()
        exchange.wait(4)
        b.equal(exchange.reply, None, "a reply with one copy")
    finally:
        for group in others:
            send_signal(group, SIGCONT)
    exchange.done()
    b.cluster.await_health()


@probe("dialects", chat_only=False)
def dialects(b):
    for one, two in itertools.product(PATHS, PATHS):
        call, text = b.say(r := b.fresh(), ["dia"], dialect=one, stream=True)
        b.equal(b.say(r, ["dia"], RETRY, two), (call, text), f"a replay of {one} in {two}")
        child, _ = b.say(r, ["dia", text, "on"], dialect=two)
        b.equal(b.row(r, child)["parent"]["id"], call, f"{one}, then {two}")
    lookalikes = [b.say("prev", ["prev lookalike"], dialect="responses")[0] for _ in range(2)]
    name = b.checkpoint()
    for call in lookalikes:
        child, _ = b.say("prev", ["next"], dialect="responses", previous_response_id=call)
        b.equal(b.row("prev", child)["parent"]["id"], call, "previous_response_id among lookalikes")
    b.step(name, "restore")
    for rollout, call, want in [
        ("prev", lookalikes[0], (200, None)),
        ("prev", child, (410, "discarded_history")),
        ("prev", "resp_none", (400, "previous_response_not_found")),
        ("prev2", lookalikes[0], (400, "previous_response_not_found")),
    ]:
        answer = b.send(rollout, ["again"], dialect="responses", previous_response_id=call).done()
        b.equal((answer.status, answer.json.get("error") and answer.code), want, "previous_response_id")
    answer = b.send("dia", ["dia status=400"], dialect="messages").done()
    b.equal((answer.status, answer.json.get("type")), (400, "error"), "an error in Anthropic's shape")
    body = request_body("messages", ["dia2 tool"])
    said = b.cluster.call("dia", body, "messages").done().json
    result = {
        "type": "tool_result",
        "tool_use_id": said["content"][-1]["id"],
        "content": "ok",
        "is_error": True,
    }
    body["messages"] += [
        {"role": "assistant", "content": said["content"]},
        {"role": "user", "content": [result]},
    ]
    b.equal(
        b.row("dia", b.cluster.call("dia", body, "messages").done().reply[0])["parent"]["id"],
        said["id"],
        "tool_use",
    )
    body = request_body("responses", ["dia3 tool"])
    said = b.cluster.call("dia", body, "responses").done().json
    result = {"type": "function_call_output", "call_id": said["output"][-1]["call_id"], "output": "ok"}
    body["input"] += [*said["output"], result]
    answer = b.cluster.call("dia", body, "responses").done()
    b.equal(b.row("dia", answer.reply[0])["parent"]["id"], said["id"], "function_call")
