"""Reciters that stream, a token to a chunk, as vLLM 0.36 and SGLang 1.0.1 do."""

import asyncio
import json

from aiohttp import web

from tests.engines.hard_reciters import Penalised, Splitting

TOKEN_S = 0.015
TOKEN_TURNS = 100


async def next_token():
    """The reader shares this loop, and gets as many turns between two tokens however busy the machine is."""
    await asyncio.sleep(TOKEN_S)
    for _ in range(TOKEN_TURNS):
        await asyncio.sleep(0)


class Streaming(Splitting):
    incremental, options, mishap = False, None, None
    """A `mishap` gets the request and its chunks, and gives those that are sent."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.routes |= {
            "/v1/completions": self.streaming(self.complete),
            "/inference/v1/generate": self.streaming(self.generate),
            "/v1/completions/render": self.render_text,
        }
        if self.sglang:
            del self.routes["/v1/chat/completions/render"]
            self.routes |= {"/generate": self.streaming(self.natively), "/server_info": self.server_info}

    async def render_text(self, request):
        return web.json_response([{"sampling_params": await request.json(), "content_parts": None}])

    async def server_info(self, _):
        found = {"reasoning_parser": "qwen3", "tool_call_parser": "qwen"} | (self.options or {})
        return web.json_response(found | {"incremental_streaming_output": self.incremental})

    async def natively(self, request):
        body = await request.json()
        given = {key: value for key, value in body["sampling_params"].items() if value is not None}
        return self.answer(body | given | {"max_tokens": given.get("max_new_tokens")}, chat=False)

    def streaming(self, handler):
        async def stream(request):
            whole = await handler(request)
            if whole.status != 200 or not (await request.json()).get("stream"):
                return whole
            await (response := web.StreamResponse(headers={"Content-Type": "text/event-stream"})).prepare(
                request
            )
            chunks = self.chunks(json.loads(whole.body))
            for chunk in self.mishap(request, chunks) if self.mishap else chunks:
                await next_token()
                await response.write(b"data: %b\n\n" % json.dumps(chunk).encode())
            return response

        return stream

    def chunks(self, answer):
        [choice], start, said = answer["choices"], 0, ""
        ids, listed = choice["token_ids"], choice["logprobs"]
        for end in range(1, len(ids) + 1) or [0]:
            last = end == len(ids)
            text = choice["text"] if last else self.decode(ids[:end]).rstrip("\ufffd")
            torn = self.decode(ids[:end]).endswith("\ufffd")
            if self.sglang and not (torn or choice["text"].startswith(text)):  # It is inside the stop string.
                continue
            if self.sglang and not self.incremental:
                start, said = 0, ""
            new, ending = slice(start, end), choice["finish_reason"] if last else None
            if self.sglang:
                meta = answer.get("sglext", {}) if last else {}
                meta["finish_reason"] = ending and {"type": ending, "matched": choice["matched_stop"]}
                meta["output_token_logprobs"] = [
                    *zip(listed["token_logprobs"], ids, listed["tokens"], strict=True)
                ][new]
                yield {
                    "text": text[len(said) :],
                    "output_ids": ids[new],
                    "meta_info": meta | {"completion_tokens": end},
                }
            else:
                part = {"text": text[len(said) :], "token_ids": ids[new], "finish_reason": ending}
                part |= {"logprobs": {key: each[new] for key, each in listed.items()}}
                part |= {} if last else {"stop_reason": None}
                part |= {"prompt_token_ids": None} if start else {}
                yield {"choices": [choice | part]}
            start, said = end, text


class StreamingPenalised(Penalised, Streaming):
    pass
