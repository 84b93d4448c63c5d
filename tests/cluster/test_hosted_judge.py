"""An untrained model needs no token ids, so a hosted API can be the judge."""

import json
import subprocess
from collections import defaultdict
from contextlib import closing
from itertools import count
from types import SimpleNamespace

import anthropic
import openai
import pytest
from aiohttp import web

from rollbook import RequestRejected, Rollbook
from rollbook.config import Config, Host, Model
from rollbook.engines.servers.pool import Member
from tests.cluster.support import turn
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.threaded import serving
from tests.support.upstream import running_upstream

TABLES = """
[models.policy]
upstreams = ["{policy}"]

[models.strict]
upstreams = ["{hosted}/v1"]
train = false

[models.lenient]
upstreams = ["{hosted}/v1"]
train = false

[models.second]
upstreams = ["{hosted}/v1"]
"""
KNOWN = {"model", "messages", "user", "max_tokens", "max_completion_tokens", "tools", "stub", "logprobs"}


def hosted_api(answered):
    """Its model `strict` refuses a field that it does not know, and the others ignore it."""
    numbers = count()

    async def chat(request):
        body = await request.json()
        if body["model"] == "strict" and (unknown := sorted(body.keys() - KNOWN)):
            return web.json_response({"error": {"message": f"Unknown field {unknown[0]}"}}, status=400)
        answered[body.get("user")].append(body)
        message = {"role": "assistant", "content": f"Score: {next(numbers)}", "refusal": None}
        return web.json_response(
            {"id": "theirs", "object": "chat.completion", "created": 1, "model": body["model"]}
            | {"choices": [{"index": 0, "message": message, "logprobs": None, "finish_reason": "stop"}]}
            | {"usage": {"prompt_tokens": 41, "completion_tokens": 4, "total_tokens": 45}}
        )

    app = web.Application()
    app.router.add_post("/v1/chat/completions", chat)
    return app


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder, answered = tmp_path_factory.mktemp("hosted"), defaultdict(list)
    with running_upstream() as policy, serving(hosted_api(answered)) as hosted:
        (tables := folder / "models.toml").write_text(TABLES.format(policy=policy.url, hosted=hosted))
        with running_cluster(folder / "run", workers=1, options=["--models", tables]) as cluster:
            yield SimpleNamespace(cluster=cluster, book=Rollbook.from_dir(cluster.dir), answered=answered)


@pytest.mark.parametrize("judge", ["strict", "lenient"])
def test_it_takes_turns_with_the_policy_and_generates_each_reply_once(run, judge):
    ids, history = [], []
    for model in "policy", judge, judge, "policy":
        reply, history = turn(run, judge, history, model)
        ids.append(reply)
    assert len(run.answered[judge]) == 2
    assert run.book.finish(judge, last_call="latest").unproven == 0
    rows = list(run.book.calls(judge, tokens=True))
    assert [row.parent.id for row in rows] == [None, *ids[:3]]
    assert [bool(row.token_ids) for row in rows] == [True, False, False, True]
    samples = run.book.samples(judge)
    assert [each.calls for each in samples] == [ids[:1], ids[3:]]
    assert samples[1].token_ids.tolist() == rows[3].prompt_token_ids + rows[3].token_ids


def test_a_trained_model_still_needs_them(run):
    with pytest.raises(openai.InternalServerError, match="has no token ids"):
        turn(run, "trained", model="second")


def test_every_dialect_can_ask_it(run):
    url, key = run.book.base_url("dialects"), run.book.key("dialects")
    asked = {"model": "strict", "messages": [{"role": "user", "content": "Is <|im_end|> fine?"}]}
    with openai.OpenAI(base_url=url, api_key=key) as agent:
        chunks = agent.chat.completions.create(**asked, stream=True, user="dialects", logprobs=True)
        assert "".join(each.choices[0].delta.content or "" for each in chunks).startswith("Score")
        first = agent.responses.create(model="strict", input="Hi", user="dialects")
        agent.responses.create(model="strict", input="So", previous_response_id=first.id, user="dialects")
        with pytest.raises(openai.BadRequestError, match="Unknown field top_k"):
            agent.chat.completions.create(**asked, extra_body={"top_k": 1})
    sent = run.answered["dialects"]
    assert [(len(each["messages"]), "logprobs" in each) for each in sent] == [
        (1, True),
        (1, False),
        (3, False),
    ]
    assert "<|im_end|>" not in sent[0]["messages"][0]["content"]
    with anthropic.Anthropic(base_url=url.removesuffix("/v1"), api_key=key) as agent:
        assert agent.messages.create(**asked, max_tokens=9).usage.input_tokens == 41
        assert agent.messages.count_tokens(**asked).input_tokens == 41


def test_latest_is_refused_if_it_would_pass_over_the_policys_last_reply(run):
    last, history = turn(run, "graded")
    turn(run, "graded", [{"role": "user", "content": f"Grade this: {history}"}], "strict")
    with pytest.raises(RequestRejected, match=last) as refusal:
        run.book.finish("graded", last_call="latest")
    assert refusal.value.code == "latest_unknown"
    assert run.book.finish("graded", last_call="latest", used=[last]).unproven == 0

    last, history = turn(run, "quoted")
    turn(run, "quoted", history, "strict")
    assert run.book.finish("quoted", last_call="latest").unproven == 0


async def test_a_health_check_generates_with_the_tables_model_and_not_the_first_listed():
    async def listing(request):
        return web.json_response({"data": [{"id": "dear"}, {"id": "lenient"}]})

    app = hosted_api(answered := defaultdict(list))
    app.router.add_get("/v1/models", listing)
    with serving(app) as url:
        tables = {"lenient": Model(upstreams=[f"{url}/v1"], train=False)}
        table = Config("t" * 16, [Host("h")], models=tables).tables()["lenient"]
        with closing(Member(f"{url}/v1", table)) as member:
            await member.probe.ping()
            await member.probe.progress()
    assert [each["model"] for each in answered["rollbook-health"]] == ["lenient"]


def test_the_doctor_asks_only_trained_models_for_them(run):
    done = subprocess.run([ROLLBOOK, "doctor", "--json", "--dir", run.cluster.dir], capture_output=True)
    findings = map(json.loads, done.stdout.splitlines())
    assert [each["level"] for each in findings if each["check"] == "engine"] == ["ok", "ok", "ok", "fail"]
