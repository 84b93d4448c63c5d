"""The served document against the real routes, and against real answers."""

import json
import re
from unittest.mock import Mock

import pytest
from aiohttp import web
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from rollbook.server.control_api import openapi, routes
from tests.support.http import bearer, fetch
from tests.support.ports import port_block

WHERE = "OPERATIONS in src/rollbook/server/control_api/openapi.py"


def test_every_route_is_documented_and_nothing_else():
    app = web.Application()
    routes.add_routes(app, Mock(), Mock())
    served = {f"{route.method} {route.resource.canonical}" for route in app.router.routes()}
    served = served - {"* /v1/{rest}"} | {"GET /readyz", "GET /healthz"}
    missing = [
        f'"{request}": Operation("anId", "What it does", AnswerType, body=forms.BodyType, query=QueryType),'
        for request in sorted(served - openapi.OPERATIONS.keys())
    ]
    assert not missing, "\n".join([f"Add to {WHERE}, with `list[AnswerType]` for NDJSON:", *missing])
    assert not openapi.OPERATIONS.keys() - served, f"Remove these from {WHERE}."


class Tour:
    """Checks each request and its answer against the document, which must name every field."""

    def __init__(self, cluster, **names):
        self.cluster, self.names, self.seen = cluster, names, set()
        self.document = cluster.get("/v1/openapi.json").ok()
        for name, schema in self.document["components"]["schemas"].items():
            if name != "End":
                schema["additionalProperties"] = False

    def check(self, schema, value, request):
        validator = Draft202012Validator({"components": self.document["components"], **schema})
        for error in validator.iter_errors(value):
            causes = [f"{each.json_path}: {each.message[:300]}" for each in error.context or [error]]
            pytest.fail("\n".join([f"{request}: correct its type, which {WHERE} names.", *causes]))

    def __call__(self, request, body=None, *, status=200, query="", token=None, **names):
        method, template = request.split()
        operation = self.document["paths"][template][method.lower()]
        documented = {each["name"] for each in operation["parameters"] if each["in"] == "query"}
        assert set(re.findall(r"(\w+)=", query)) <= documented
        path = template.format(**self.names | names) + query
        if body and status != 400:
            self.check(operation["requestBody"]["content"][openapi.JSON]["schema"], body, request)
        if token:
            answer = fetch(method, self.cluster.next_worker() + path, body, bearer(token))
        else:
            answer = self.cluster.request(method, path, body)
        assert answer.status == status, (request, answer)
        response = operation["responses"].get(str(status)) or operation["responses"]["default"]
        media = answer.headers.get_content_type()
        schema = response["content"][media]["schema"]
        lines = answer.body.splitlines() if media == openapi.NDJSON else [answer.body]
        for line in lines:
            self.check(schema, json.loads(line) if "json" in media else line.decode(), request)
        if status == 200 and (media != openapi.NDJSON or len(lines) > 1):
            self.seen.add(request)


def test_the_document_is_valid_and_so_are_real_answers(own_scene, tmp_path):
    scene, checkpoint, rollout = own_scene, "/v1/checkpoints/{checkpoint}", "/v1/rollouts/{rollout}"
    validate(scene.cluster.get("/v1/openapi.json").ok())
    agent, other, quitter = scene.agents(3)
    agent.turn()
    call = agent.turn()
    quitter.cut_off()
    other.turn()
    other.messages[1]["content"] = "Something that the model never said."
    other.turn()
    ask = Tour(scene.cluster, checkpoint="step-1", rollout=agent.rollout, call=call, host="h3")

    ask("POST /v1/claim", {"run": "job", "holder": "1"})
    ask("POST /v1/claim/give-up", {"holder": "1"})
    ask("POST /v1/weights", {"version": 7})
    ask("PUT /v1/engines", {"upstreams": scene.cluster.get("/v1/engines").ok()["upstreams"]})
    ask(f"POST {checkpoint}/prepare", {"drain_s": 0.1, "on_doubt": "cancel", "name_sending": True})
    ask(f"POST {checkpoint}/reopen", {"epoch": scene.cluster.status()["epoch"], "rollouts": [agent.rollout]})
    ask("GET /v1/status")
    ask(f"POST {checkpoint}/prepare", status=409, checkpoint="meanwhile")
    ask(f"POST {checkpoint}/abort")
    ask(f"POST {checkpoint}/commit", status=409)
    ask(f"POST {checkpoint}/open", {"limit_s": 100})
    ask(f"POST {checkpoint}/hold", {"rollouts": [agent.rollout, "absent"]})
    ask(f"GET {checkpoint}/uncut")
    ask("GET /v1/status")
    ask(f"POST {checkpoint}/release", {"rollouts": [{"rollout": agent.rollout, "token": 0, "ok": False}]})
    ask(f"POST {checkpoint}/commit", status=409)
    ask(f"POST {checkpoint}/commit", {"epoch": scene.cluster.status()["epoch"]}, status=409)
    ask(f"POST {checkpoint}/abort")
    ask(f"POST {checkpoint}/prepare")
    ask(
        f"POST {checkpoint}/commit",
        {"epoch": scene.cluster.status()["epoch"], "metadata": {"snapshots": ["a"]}},
    )
    ask(f"POST {rollout}/ack", {"call": call})
    ask(f"POST {rollout}/start", {"max_calls": 9}, rollout="started")
    ask(f"POST {rollout}/fork", {"timeline": 1, "at": call, "into": ["child", other.rollout]})
    (child := agent.snapshot()).rollout = "child"
    child.tell("finish", last_call=child.turn()).ok()
    ask(f"POST {rollout}/abandon", {"request_id": "once"})
    ask(f"POST {rollout}/finish", {"last_call": call, "metadata": {"reward": 1}})
    ask(f"POST {rollout}/cancel", rollout=quitter.rollout)
    for request in openapi.OPERATIONS:
        if request.startswith("GET") and request != f"GET {checkpoint}/uncut":
            ask(request)
    ask("GET /v1/calls", query="?include=reply,tokens,routed_experts")
    ask("GET /v1/calls/{call}", query="?checkpoint=step-1&include=messages")
    ask("GET /v1/samples", query="?state=finished&include=routed_experts")
    ask("POST /v1/endings/repartition", {"cursors": [None, None], "world": 3, "group_until": "."})
    ask("POST /v1/verify", {"mib_s": 100})
    ask(f"POST {checkpoint}/save", {"to": str(tmp_path / "archive")})
    ask(f"POST {checkpoint}/load", {"from": str(tmp_path / "archive")})
    ask(f"DELETE {rollout}", query="?dry_run=true")
    ask("POST /v1/rollouts/delete", {"rollouts": [agent.rollout, other.rollout, "absent"]})
    ask(f"DELETE {checkpoint}", query="?dry_run=true")
    ask("POST /v1/checkpoints/delete", {"names": ["step-1"], "dry_run": True})
    ask("POST /v1/rollouts/release", {"rollouts": ["absent"]})
    ask("POST /v1/rollouts/retire", {"first": "retired-0", "before": "retired-9"})
    ask("POST /v1/checkpoints/pin", {"prefix": "pinned.", "names": []})
    lives = [{"rollout": each.rollout, "life": 1} for each in (agent, other)]
    epoch = scene.cluster.get("/v1/checkpoints/step-1").ok()["epoch"]
    ask(f"POST {checkpoint}/rewind", {"timeline": 1, "epoch": epoch, "request_id": "once", "rollouts": lives})
    ask(f"POST {checkpoint}/restore", {"from_timeline": 1})
    ask("POST /v1/resume", {"timeline": 2, "request_id": "once"})
    with port_block() as port:
        ask("POST /v1/hosts/{host}/add", {"address": "127.0.0.1", "port": port})
        ask("POST /v1/hosts/{host}/quarantine")
        ask("POST /v1/hosts/{host}/release")
        ask("POST /v1/hosts/{host}/drain")
        ask("POST /v1/hosts/{host}/remove")

    ask(f"POST {checkpoint}/prepare", {"drain_s": -1}, status=400)
    ask(f"GET {checkpoint}", status=404, checkpoint="absent")
    ask(f"POST {checkpoint}/restore", {"from_timeline": 7}, status=409)
    for request in openapi.OPERATIONS:
        method, path = request.split()
        is_open = ask.document["paths"][path][method.lower()].get("security") == []
        ask(request, status=200 if is_open else 401, token="wrong")
    assert not openapi.OPERATIONS.keys() - ask.seen, "Add an `ask(...)` above that gets a 200 with content."
