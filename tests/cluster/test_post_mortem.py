"""Finding out why a rollout went wrong, through HTTP, Python and the commands."""

import json
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import openai
import pytest
from prometheus_client.parser import text_string_to_metric_families

from rollbook import Rollbook, UnprovenWarning
from rollbook.client import export
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.waiting import until

FIELDS = "arrived_at", "started_at", "generated_s", "engine", "usage", "failure"
TASK = [{"role": "user", "content": "Fix it.\x1b[2J"}]


@pytest.fixture(scope="module")
def run(upstream, tmp_path_factory):
    url = upstream.url.replace("//", "//ann:hunter2@")
    with running_cluster(tmp_path_factory.mktemp("mortem") / "run", workers=1, upstreams=[url]) as cluster:
        yield SimpleNamespace(cluster=cluster, book=Rollbook.from_dir(cluster.dir), upstream=upstream)


def ask(run, rollout, messages=TASK, **stub):
    with openai.OpenAI(
        base_url=run.book.base_url(rollout), api_key=run.book.key(rollout), max_retries=0
    ) as agent:
        return agent.chat.completions.create(
            model="m", messages=messages, user=rollout, extra_body={"stub": stub}
        )


def overflow(run, rollout):
    """A tool call, whose result the model server rejects. Returns the first reply."""
    reply = ask(run, rollout, tool_calls=1, latency_s=0.1)
    message = reply.choices[0].message
    result = {
        "role": "tool",
        "tool_call_id": message.tool_calls[0].id,
        "content": "log " * 50_000 + "THE END",
    }
    with pytest.raises(openai.BadRequestError) as raised:
        ask(run, rollout, [*TASK, message.to_dict(), result], status=400)
    return reply, raised.value.body["message"]


def command(run, *words, exits=0):
    done = subprocess.run([ROLLBOOK, *words, "--dir", run.cluster.dir], capture_output=True, text=True)
    assert done.returncode == exits, done.stderr
    return done.stdout


def names(run, **search):
    return [each.rollout for each in run.book.rollouts(**search)]


def test_rows_and_the_transcript_say_what_happened(run):
    began = time.time()
    reply, words = overflow(run, "why")
    run.book.finish("why", last_call=reply.id, metadata={"reward": 0})
    until(lambda: list(run.book.calls("why"))[-1].failure, "the failure")
    good, bad = run.book.calls("why")
    assert began - 0.01 <= good.arrived_at <= good.started_at <= bad.arrived_at - 0.09 <= time.time()
    assert good.generated_s >= 0.09
    assert (good.engine, bad.engine, good.failure, bad.usage) == (run.upstream.url,) * 2 + (None,) * 2
    assert good.as_json()["usage"].items() <= reply.usage.to_dict().items()
    assert (bad.failure.status, bad.failure.code) == (400, "upstream_rejected")
    assert words in bad.failure.message
    told = run.book.explain(bad.id, messages=True)
    assert told.request["messages"][-1]["content"].endswith("THE END")
    assert told.failure == run.book.tree("why").calls[1].failure == bad.failure
    assert words in command(run, "explain", bad.id)

    transcript, [sample] = run.book.transcript("why"), run.book.samples("why")
    verdicts = [(each.trained, each.proof, each.left_out) for each in transcript.turns]
    assert verdicts == [(True, sample.spans[0].proof, None), (False, None, "abandoned")]
    text = command(run, "rollout", "transcript", "why")
    assert text == f"{transcript}\n"
    tool = reply.choices[0].message.tool_calls[0].function.name
    for part in r"Fix it.\x1b[2J", f"reply calls {tool}", "THE END", words, '"reward": 0', "after #1":
        assert part in text
    assert json.loads(command(run, "rollout", "transcript", "why", "--json"))["turns"][1]["id"] == bad.id
    command(run, "rollout", "transcript", "nobody", exits=1)


def test_an_outage_stores_no_credential_and_a_cancelled_call_names_its_server(run):
    with pytest.raises(openai.InternalServerError):
        ask(run, "outage", status=500)
    run.upstream.stalled.add("hung")
    with ThreadPoolExecutor() as pool:
        pool.submit(ask, run, "hung")
        until(lambda: run.upstream.requests["hung"], "the call")
        assert [each.open for each in run.book.rollouts(prefix="hung")] == [1]
        run.book.cancel("hung")
    for name, status in ("outage", 503), ("hung", 410):
        until(lambda name=name: list(run.book.calls(name))[-1].failure, "the failure")
        [turn] = run.book.transcript(name).turns
        assert (turn.failure.status, turn.engine, turn.request) == (status, run.upstream.url, None)
    stored = b"".join(log.read_bytes() for log in run.cluster.dir.glob("**/ledger/*.log"))
    assert run.upstream.url.encode() in stored
    assert b"hunter2" not in stored


def test_a_child_names_its_parent_and_an_unproven_reply_has_no_proof(run):
    reply = ask(run, "parent", tool_calls=0)
    run.book.fork("parent", at=reply.id, into=["child"])
    own = ask(run, "child", [*TASK, reply.choices[0].message.to_dict(), *TASK])
    until(lambda: run.book.explain(own.id).fate == "delivered", "the delivery")
    transcript = run.book.transcript("child")
    for call in *transcript.turns, *run.book.tree("child").calls, run.book.explain(own.id):
        assert (call.trained, call.proof, call.left_out) == (False, None, "unproven")
    assert transcript.as_json()["forked_from"] == {"rollout": "parent", "call": reply.id}
    for name in "transcript", "show":
        assert f"forked from parent at {reply.id}" in command(run, "rollout", name, "child")


def test_a_masked_reply_is_found_explained_and_counted(run):
    def counted():
        totals = Counter()
        for url in run.cluster.workers:
            for family in text_string_to_metric_families(run.cluster.get("/metrics", at=url).body.decode()):
                totals.update({(each.name, *each.labels.values()): each.value for each in family.samples})
        return totals

    before = counted()
    run.book.set_weights(9)
    used, unread, _ = replies = [ask(run, f"m-{name}") for name in ("used", "unread", "live")]
    for _ in range(2):  # A repeat is not counted.
        run.book.finish("m-used", last_call=used.id)
    with pytest.warns(UnprovenWarning):
        run.book.finish("m-unread", last_call=None)
    assert [(each.rollout, each.masked) for each in run.book.rollouts(prefix="m-", masked=True)] == [
        ("m-unread", 1)
    ]
    assert "1 masked" in command(run, "rollout", "list", "--masked", "--prefix", "m-")
    assert "samples  No sample trains on it: nothing proves" in command(run, "explain", unread.id)
    assert run.book.explain(used.id).training.startswith("Samples train on it: the trainer named it")
    run.book.set_weights(11)
    run.book.samples("m-used")
    added = counted() - before
    for kind in "prompt", "completion":
        total = sum(getattr(each.usage, f"{kind}_tokens") for each in replies)
        assert added["rollbook_tokens_total", kind, "default"] == total
    assert [added["rollbook_ended_replies_total", each, "finished"] for each in ("unproven", "other")] == [
        1,
        1,
    ]
    assert [added[f"rollbook_sample_lag_versions_{each}",] for each in ("count", "sum")] == [1, 2]


def test_rollouts_are_found_newest_first(run):
    for number in range(6):
        ask(run, f"s-{number}", latency_s=0.01)
    overflow(run, "s-bad")
    until(lambda: names(run, prefix="s-", failed=True) == ["s-bad"], "the failure")
    run.book.finish("s-1", last_call="latest", metadata={"reward": 1})
    run.book.finish("s-2", last_call="latest", metadata={"log": "x" * 5000})
    run.book.cancel("s-3")
    everyone = ["s-bad", *(f"s-{number}" for number in reversed(range(6)))]
    assert names(run, prefix="s-") == names(run, prefix="s-", idle_over_s=0, engine="127.0.0.1") == everyone
    assert names(run, idle_over_s=3600) == names(run, engine="elsewhere") == []
    assert names(run, prefix="s-", state="live", limit=3) == everyone[:3]
    assert [each.metadata for each in run.book.rollouts(prefix="s-", state="finished")] == [
        None,
        {"reward": 1},
    ]
    paged, cursor = [], ""
    while cursor is not None:
        page = run.cluster.get(f"/v1/rollouts?prefix=s-&limit=2&cursor={cursor}").ok()
        paged, cursor = paged + [each["rollout"] for each in page["rollouts"]], page["cursor"]
    assert paged == everyone
    for query in "limit=0", "limit=1001", "state=odd", "cursor=zz", "cursor=1", "idle_over_s=nan", "live=1":
        assert run.cluster.get(f"/v1/rollouts?{query}").status == 400
    table = command(run, "rollout", "list", "--prefix", "s-", "--idle-over", "0m", "--limit", "2")
    assert [line.split()[0] for line in table.splitlines()] == ["ROLLOUT", *everyone[:2]]
    assert "answered 400" in table
    command(run, "rollout", "list", "--idle-over", "soon", exits=2)


def test_they_outlive_a_takeover_a_restore_and_an_archive(run, tmp_path):
    def seen():
        return [[getattr(row, name) for name in FIELDS] for row in run.book.calls("kept")]

    overflow(run, "kept")
    until(lambda: seen()[1][-1], "the failure")
    before, (good, bad) = seen(), run.book.calls("kept")
    with run.book.checkpoint("c"):
        pass
    run.book.save("c", to=tmp_path / "archive")
    run.cluster.stop()
    run.cluster.start()
    assert seen() == before
    run.book.restore("c")
    assert seen() == before[:1]
    told = run.book.explain(bad.id, messages=True)
    assert (told.fate, told.failure, bool(told.request)) == ("discarded", bad.failure, True)
    words = "export", tmp_path / "c.parquet", "--calls", "--archive", tmp_path / "archive"
    subprocess.run([ROLLBOOK, *words], check=True)
    [row] = [each for each in export.read(tmp_path / "c.parquet").to_pylist() if each["id"] == good.id]
    assert [row[name] for name in FIELDS[:4]] == before[0][:4]
    assert row["completion_tokens"] == len(row["token_ids"])
    assert row["prompt_tokens"] == len(row["prompt_token_ids"])
