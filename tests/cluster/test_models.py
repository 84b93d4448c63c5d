"""Several models and a rollout's own settings, as real clients use them."""

import asyncio
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import anthropic
import openai
import pytest

from rollbook import AsyncRollbook, RequestRejected, Rollbook
from tests.cluster.support import turn
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.upstream import running_upstream
from tests.support.waiting import until

TABLES = """
[models.policy]
upstreams = ["{}"]
sampling = {{ temperature = 1, top_p = 0.9 }}

[models.judge]
upstreams = ["{}"]
train = false
aliases = ["gpt-5"]
sampling = {{ temperature = 0 }}
"""


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("models")
    with running_upstream() as policy, running_upstream() as judge:
        (tables := folder / "models.toml").write_text(TABLES.format(policy.url, judge.url))
        with running_cluster(folder / "run", workers=1, options=["--models", tables]) as cluster:
            yield SimpleNamespace(
                cluster=cluster, book=Rollbook.from_dir(cluster.dir), policy=policy, judge=judge
            )


def command(run, *words):
    return subprocess.run([ROLLBOOK, *words, "--dir", run.cluster.dir], capture_output=True, text=True)


def refusal(action, *arguments, **options):
    with pytest.raises(RequestRejected) as raised:
        action(*arguments, **options)
    return raised.value.status, raised.value.code


def test_a_judge_shares_the_history_and_no_sample(run, tmp_path):
    first, history = turn(run, "mixed")
    judged, history = turn(run, "mixed", history, "gpt-5")
    third, history = turn(run, "mixed", history)
    last, _ = turn(run, "mixed", history)
    assert [(each["model"], each["temperature"]) for each in run.judge.requests["mixed"]] == [("judge", 0)]
    assert run.book.finish("mixed", last_call=last).unproven == 0
    rows = list(run.book.calls("mixed", tokens=True))
    assert [(row.served_by, row.train) for row in rows[:2]] == [("policy", True), ("judge", False)]
    assert [row.parent.id for row in rows] == [None, first, judged, third]
    samples = run.book.samples("mixed")
    assert [(each.calls, each.split.reason) for each in samples] == [
        ([first], "root"),
        ([third, last], "model_changed"),
    ]
    assert samples[1].token_ids.tolist() == rows[3].prompt_token_ids + rows[3].token_ids
    assert [(each.call, each.reason) for each in samples[0].left_out] == [(judged, "not_trained")]
    done = command(run, "export", str(tmp_path / "samples.jsonl"))
    assert done.returncode == 0, done.stderr
    assert {
        json.loads(line)["served_by"] for line in (tmp_path / "samples.jsonl").read_text().splitlines()
    } == {"policy"}


def test_every_dialect_picks_by_name_and_a_wrong_name_makes_no_call(run):
    access = {"base_url": run.book.base_url("named"), "api_key": run.book.key("named")}
    with openai.OpenAI(**access) as agent:
        assert [each.id for each in agent.models.list()] == ["policy", "judge", "gpt-5"]
        with pytest.raises(openai.NotFoundError, match="The names are policy, judge, gpt-5"):
            agent.responses.create(model="jugde", input="Hi")
        earlier = agent.responses.create(model="policy", input="Hi")
        earlier = agent.responses.create(model="judge", input="Well?", previous_response_id=earlier.id)
        agent.responses.create(model="policy", input="So", previous_response_id=earlier.id, user="named")
        agent.completions.create(model="judge", prompt=[1, 2, 3])
    assert [each["role"] for each in run.policy.requests["named"][-1]["messages"]] == [
        "user",
        "assistant",
    ] * 2 + ["user"]
    with anthropic.Anthropic(**access | {"base_url": access["base_url"].removesuffix("/v1")}) as agent:
        asked = {"messages": [{"role": "user", "content": "Hi"}]}
        agent.messages.create(model="gpt-5", max_tokens=50, **asked)
        with pytest.raises(anthropic.NotFoundError):
            agent.messages.count_tokens(model="claude", **asked)
    assert [row.served_by for row in run.book.calls("named")] == [
        "policy",
        "judge",
        "policy",
        "judge",
        "judge",
    ]


def test_a_validation_rollout_has_its_own_pins_and_budget(run):
    options = "--sampling", "temperature=0", "--model", "base", "--no-train", "--max-calls", "2"
    assert command(run, "rollout", "start", "val", *options).returncode == 0
    run.book.start("val", model="base", sampling={"temperature": 0}, train=False, max_calls=2)
    assert refusal(run.book.start, "val") == (409, "already_started")
    _, history = turn(run, "val", temperature=0.7)
    with run.book.checkpoint("val-1"):
        pass
    turn(run, "val", history)
    run.book.restore("val-1")
    _, history = turn(run, "val", history)
    with pytest.raises(openai.BadRequestError, match="budget of 2 calls"):
        turn(run, "val", history)
    turn(run, "val", history, "judge")
    assert {(each["model"], each["temperature"], each["top_p"]) for each in run.policy.requests["val"]} == {
        ("base", 0, 0.9)
    }
    assert run.judge.requests["val"][0]["model"] == "judge"
    assert [row.train for row in run.book.calls("val")] == [False] * 3 and run.book.samples("val") == []


async def test_a_budget_of_tokens_ends_an_episode_and_loses_no_reply(run):
    await AsyncRollbook.from_dir(run.cluster.dir).start("short", max_tokens=15)
    first, history = await asyncio.to_thread(turn, run, "short")
    last, history = await asyncio.to_thread(turn, run, "short", history)
    with pytest.raises(openai.BadRequestError, match="15 generated tokens"):
        await asyncio.to_thread(turn, run, "short", history)
    assert run.book.finish("short", last_call=None).unproven == 0
    assert [each.calls for each in run.book.samples("short")] == [[first, last]]


def test_a_call_that_waits_out_a_pause_gets_the_adapter_that_was_named_in_it(run):
    assert command(run, "engine", "weights", "1", "--served-as", "lora-1").returncode == 0
    run.book.set_weights("j", model="judge")
    with run.book.checkpoint("lora-1"):
        pass
    with ThreadPoolExecutor() as beside:
        with run.book.checkpoint("lora-2"):
            queued = beside.submit(turn, run, "swapped")
            run.cluster.wait_for_calls("queued", 1)
            run.book.set_weights(2, served_as="lora-2")
        run.book.finish("swapped", last_call=queued.result()[0])
    (span,) = run.book.samples("swapped")[0].spans
    assert (span.model, span.weight_version, run.policy.requests["swapped"][0]["model"]) == (
        "lora-2",
        "2",
        "lora-2",
    )
    assert run.book.get_checkpoint("lora-2").model_versions == {"policy": "2", "judge": "j"}
    run.book.restore("lora-1")
    assert run.cluster.get("/v1/weights").ok() == {"version": "1", "served_as": "lora-1"}
    run.book.start("older", model="lora-0")
    turn(run, "older")
    assert [row.weight_version for row in run.book.calls("older")] == [None]
    run.book.set_weights(3, served_as="")


@pytest.mark.parametrize(
    "body",
    [{"max_calls": 0}, {"max_tokens": "9"}, {"sampling": {"temprature": 0}}, {"model": ""}, {"train": 0}],
)
def test_a_bad_start_leaves_the_id_free(run, body):
    rollout = f"bad-{next(iter(body))}"
    answer = run.cluster.post(f"/v1/rollouts/{rollout}/start", **body)
    assert answer.status == 400 and next(iter(body)) in str(answer)
    assert run.book.start(rollout, max_calls=1).state == "live"


@pytest.mark.parametrize("setting", ["top_k", "max_tokens"])
def test_a_setting_too_large_to_store_is_refused(run, setting):
    answer = run.cluster.post("/v1/rollouts/huge/start", sampling={setting: 2**70})
    assert answer.status == 400 and setting in str(answer)


def test_the_status_and_the_doctor_cover_every_model(run):
    assert (
        refusal(run.book.engines, model="gpt-5")
        == refusal(run.book.set_weights, 1, model="x")
        == (404, "model_not_found")
    )
    assert command(run, "engine", "set", run.policy.url, "--model", "judge").returncode == 0
    turn(run, "moved", model="judge")
    assert [each["temperature"] for each in run.policy.requests["moved"]] == [0]
    run.book.set_engines(run.judge.url, model="judge")
    well = [("policy", run.policy.url, "ok"), ("judge", run.judge.url, "ok")]
    until(
        lambda: [(e.model, e.url, e.state) for e in run.book.status().engines] == well,
        "both models to be well",
    )
    findings = map(json.loads, command(run, "doctor", "--json").stdout.splitlines())
    checked = {each["subject"]: each["level"] for each in findings if each["check"] == "engine"}
    assert checked == {run.policy.url: "ok", run.judge.url: "ok"}


def test_the_runs_version_follows_a_change_of_which_model_is_trained(run, tmp_path):
    tables, text = tmp_path / "models.toml", TABLES.format(run.policy.url, run.judge.url)
    tables.write_text(text)
    with running_cluster(tmp_path / "run", hosts=1, workers=1, options=["--models", tables]) as cluster:
        book = Rollbook.from_dir(cluster.dir)
        book.set_weights("p")
        book.set_weights("j", model="judge")
        cluster.stop()
        tables.write_text(
            text.replace("train = false\n", "").replace("policy]\n", "policy]\ntrain = false\n")
        )
        cluster.start()
        assert book.status().weight_version == "j"
        for name, kind in ("paused", book.checkpoint), ("rolled", book.rolling):
            with kind(name):
                pass
            taken = book.get_checkpoint(name)
            assert (taken.weight_version, taken.model_versions) == ("j", {"policy": "p", "judge": "j"})
