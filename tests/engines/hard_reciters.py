"""Reciters whose replies are hard to go on with."""

import json

from aiohttp import web

from rollbook.stub import markup
from tests.engines.reciter import IMAGE, PROMPT, Reciter

UNEXPANDED = [1, 3]
STRICT = [{"type": "function", "function": {"name": "sh", "strict": True}}]
TAG = {"format": {"type": "triggered_tags", "triggers": ["<call>"], "at_least_one": False}}


class Penalised(Reciter):
    """Greedy, with penalties for what a request has itself generated."""

    def sample(self, body, start):
        body = self.defaults | body
        made, logits = [], {10: 3.0, 12: 2.3, 14: 1.15, 16: 0.02}

        def score(token):
            count, bias = made.count(token), body.get("logit_bias", {}).get(str(token), 0)
            penalty = body.get("frequency_penalty", 0) * count + body.get("presence_penalty", 0) * bool(count)
            return logits[token] + bias - penalty

        while len(made) < body["max_tokens"]:
            if self.aborts[:1] == [start + len(made)]:
                del self.aborts[0]
                return made, self.decode(made), "abort", None
            made.append(max(logits, key=score))
        return made, self.decode(made), "length", None


class Splitting(Reciter):
    """It has vLLM's chat endpoint in halves, and SGLang's way with an assistant's last turn."""

    repetition, retokenises, takes_ids = 1.0, False, True

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.routes = {
            "/v1/chat/completions/render": self.render,
            "/inference/v1/generate": self.generate,
            "/tokenize": self.tokenize,
            "/v1/chat/completions": self.chat,
        }
        self.unconstrained = 0
        """How many pieces were asked for without the request's grammar or image."""

    async def render(self, request):
        body = await request.json()
        ids = body.get("kv_transfer_params", {}).get("prompt_token_ids", PROMPT)
        ids = ids if self.takes_ids else PROMPT  # As vLLM 0.36 without `--enable-prompt-token-ids`.
        text, grammar = self.decode(token for token in ids if token not in PROMPT), None
        if "response_format" in body:
            grammar = {"json_object": True}
        elif (
            any(tool["function"].get("strict") for tool in body.get("tools", ()))
            or body.get("parallel_tool_calls") is False
        ):
            grammar = {"structural_tag": json.dumps(TAG)}
        settings = (
            self.defaults | body | {"repetition_penalty": self.repetition, "structured_outputs": grammar}
        )
        if settings.get("max_tokens") == 16:  # It lists no setting that has its default.
            del settings["max_tokens"]
        thinks = self.decode(self.tokens).startswith("<think>") and "</think>" not in text
        return web.json_response(
            {"token_ids": ids, "sampling_params": settings, "reasoning_ended": not thinks}
        )

    async def tokenize(self, _):
        return web.json_response({"tokens": UNEXPANDED})

    async def generate(self, request):
        body = await request.json()
        ids, settings = body["token_ids"], body["sampling_params"]
        if body["content_parts"] == [{"type": "image_url", "url": "data:,", "uuid": None}]:
            ids = PROMPT + ids[len(UNEXPANDED) :]
        else:
            self.unconstrained += not settings["structured_outputs"]
        return self.answer(body | settings | {"prompt": ids}, chat=False)

    async def chat(self, request):
        body = await request.json()
        if body.get("return_prompt_text"):
            aborts, self.aborts = self.aborts, []
            answer, self.aborts = self.answer(body, chat=True), aborts
            return answer
        if body.get("continue_final_message"):
            assert body["messages"][:-1] == IMAGE
            begun = (self.tokens[:at] for at in range(len(self.tokens)))
            ids = next(ids for ids in begun if self.decode(ids) == body["messages"][-1]["content"])
            body["input_ids"] = PROMPT + ids[: -1 if self.retokenises else None]
        elif body.get("input_ids"):
            self.unconstrained += "response_format" not in body and body.get("tools") != STRICT
        answer = json.loads((given := self.answer(body, chat=True)).body)
        if body.get("input_ids") and "tools" in body:
            [choice] = answer["choices"]
            choice["message"] = markup.parse(choice["message"]["content"])
        return web.json_response(answer, status=given.status)
