"""A model server in vLLM's shape whose reply is the request's `say`. A token is a character."""

import json
from collections import defaultdict

from aiohttp import web

from tests.support.http import bearer, fetch

END = "\x03"


def user(content):
    return {"role": "user", "content": content}


def assistant(content):
    return {"role": "assistant", "content": content}


def system(content):
    return {"role": "system", "content": content}


def call(agent, path, **body):
    """In another dialect than the agent's own."""
    url = f"{agent.cluster.next_worker()}/r/{agent.rollout}/v1/{path}"
    return fetch("POST", url, agent.fields | body, bearer(agent.cluster.token))


def _written(message):
    content = message.get("content") or ""
    text = content if isinstance(content, str) else "".join(part.get("text", "\ufffc") for part in content)
    calls = [json.dumps(each["function"]) for each in message.get("tool_calls") or ()]
    return "".join([message.get("reasoning_content", ""), text, *calls])


class Parrot:
    def __init__(self, refuses=None):
        """`refuses` is given a request's roles, and stands for a chat template."""
        self.refuses, self.requests, self.stalled = refuses, defaultdict(list), set()

    def app(self):
        app = web.Application(client_max_size=2**26)
        app.router.add_post("/v1/chat/completions", self._complete)
        app.router.add_post("/v1/completions", self._continue)
        app.router.add_get("/v1/models", self._models)
        return app

    async def _models(self, _):
        return web.json_response({"data": [{"id": "parrot"}]})

    async def _continue(self, http):
        body = await http.json()
        self.requests[body.get("user")].append(body)
        choice = {"index": 0, "text": "", "finish_reason": "stop", "logprobs": {"token_logprobs": [-0.5]}}
        choice |= {"prompt_token_ids": body["prompt"], "token_ids": [ord(END)]}
        return web.json_response({"model": body.get("model"), "choices": [choice]})

    async def _complete(self, http):
        body = await http.json()
        if self.refuses and self.refuses([message["role"] for message in body["messages"]]):
            return web.json_response({"error": {"message": "The template says no."}}, status=400)
        if "complain" in body:
            return web.json_response({"error": {"message": body["complain"]}}, status=400)
        self.requests[body.get("user")].append(body)
        prompt = "".join(f"{each['role']}:{_written(each)}{END}" for each in body["messages"])
        prompt = prompt[:-1] if body.get("continue_final_message") else f"{prompt}assistant:"
        said = body.get("say", "Fine.")
        message = assistant(said) if isinstance(said, str) else assistant("") | said
        text, choice = _written(message) + END, {"finish_reason": "stop"}
        if stop := next((stop for stop in body.get("stop", ()) if stop in text), None):
            message["content"] = text.partition(stop)[0]
            text, choice[body.get("stop_is_called", "stop_reason")] = message["content"] + stop, stop
        elif len(text) > (limit := body.get("max_tokens", len(text))):
            text = message["content"] = text[:limit]
            choice["finish_reason"] = "length"
        logprobs = {"content": [{"token": each, "logprob": -0.5} for each in text]}
        choice |= {"index": 0, "message": message, "token_ids": [*map(ord, text)], "logprobs": logprobs}
        answer = {"model": body.get("model"), "choices": [choice], "prompt_token_ids": [*map(ord, prompt)]}
        return web.json_response(answer)
