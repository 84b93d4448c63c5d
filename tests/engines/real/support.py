"""A real server, as a trainer pauses it and as a worker asks it."""

import asyncio
import os
import time
from contextlib import contextmanager

import pytest

from rollbook.config import Engine
from rollbook.core.worker.drawing import Drawing
from rollbook.engines.drawing import drawing_for
from rollbook.engines.token_in import TokenIn
from rollbook.engines.upstream import Upstreams
from rollbook.wire.chat import ChatRequest
from rollbook.wire.parsing.jsontext import loads
from tests.engines.real.servers import MODEL, running
from tests.engines.real_aborts import CALL, TOOLS, repeating
from tests.engines.saves import Saves
from tests.engines.support import Served
from tests.support.http import bearer, fetch

MARKS = [
    pytest.mark.skipif("ROLLBOOK_TEST_ENGINES" not in os.environ, reason="Run scripts/test-engines."),
    pytest.mark.timeout(1500),
]
STORY = {"messages": [{"role": "user", "content": "Tell a long story about a fox."}], "max_tokens": 40}
_SAID = "I have looked at all of the files in the folder, and now I know what to do next.\n"
TEMPTED = repeating(_SAID + '<tool_call>\n{"name": "delete", "arguments": {}}\n</tool_call>') | {
    "tools": TOOLS,
    "chat_template_kwargs": {"enable_thinking": False},
}
"""The model calls a tool that is not on offer, unless a grammar keeps it from that."""
_USUAL = {
    "vllm": [
        "--enable-auto-tool-choice",
        "--tool-call-parser=hermes",
        "--worker-extension-cls=diverge.Weights",
    ],
    "sglang": ["--tool-call-parser=qwen", "--admin-api-key=trainer"],
}
_ATTEMPTS = 10


class Real(Served):
    admin = bearer("trainer")

    def generated(self):
        lines = fetch("GET", f"{self.root}/metrics").body.decode().splitlines()
        return sum(
            float(line.split()[-1])
            for line in lines
            if line.startswith("vllm:generation_tokens_total")
            or (line.startswith("sglang:realtime_tokens_total") and 'mode="decode"' in line)
        )

    def worker(self, *, token_in=False, **settings):
        settings |= {"admin_api_key": "trainer"}
        if token_in:
            return TokenIn([self.url], Engine(tokenizer=str(MODEL), **settings), lambda: None, None)
        return Upstreams([self.url], Engine(**settings))

    async def aborted(self, upstreams, fields, meanwhile=lambda: None):
        """A reply that an update aborts after a few tokens. On a busy machine, it may end before that."""
        outcomes = []
        upstreams.tally.count_abort = outcomes.append
        await ask(upstreams, fields | {"max_tokens": 1})  # A worker's first questions generate tokens too.
        for _ in range(_ATTEMPTS):
            enough, call = self.generated() + 4, asyncio.create_task(ask(upstreams, fields))
            while not call.done() and self.generated() < enough:
                await asyncio.sleep(0.05)
            self.pause()
            meanwhile()
            self.resume()
            made = await call
            if outcomes:
                return made
        raise AssertionError("Each abort came too late.")


@contextmanager
def real(directory, name, *options, **variables):
    server = Real(name)
    with running(directory, name, *_USUAL[name], *options, **variables) as server.root:
        server.url = f"{server.root}/v1"
        yield server


async def ask(upstreams, fields):
    """With no penalty named, a worker would look for SGLang's own, which takes 128 tokens."""
    chat = ChatRequest({"model": "m", "temperature": 0, "repetition_penalty": 1} | fields)
    return await upstreams.generate("r", chat.for_engine, "c", tools=chat.tool_use)


def called(made):
    return [
        each["function"]["name"] for each in made.completion["choices"][0]["message"].get("tool_calls") or ()
    ]


def tool_grammar(made):
    return loads(made.added or b"{}").get("tool_grammar")


async def unchanged_by_an_abort(server, fields, *, token_in=False):
    async with server.worker(token_in=token_in) as upstreams:
        whole, made = await ask(upstreams, fields), await server.aborted(upstreams, fields)
    assert (made.token_ids, called(made)) == (whole.token_ids, called(whole))
    assert made.logprobs == pytest.approx(whole.logprobs, abs=0.01)
    return made


async def unchanged_by_lost_workers(server, fields, *, token_in):
    """Each worker is lost at its first save, and a new one goes on from there. Then one is not lost."""
    async with server.worker(token_in=token_in) as upstreams:
        await ask(upstreams, fields | {"max_tokens": 1})
        began = time.monotonic()
        whole = await ask(upstreams, fields)
        every_s, saves = (time.monotonic() - began) / 5, Saves()
    for _ in whole.token_ids:
        async with server.worker(token_in=token_in, save_every_s=every_s) as upstreams:
            saves = Saves(saves.chunks, lost_after=1)
            if made := await saves.during(ask(upstreams, fields)):
                break
    assert saves.chunks and not saves.drawing.inherits
    async with server.worker(token_in=token_in, save_every_s=every_s) as upstreams:
        lasted = await Saves().during(ask(upstreams, fields))
    for each in made, lasted:
        assert (each.token_ids, each.restarts, called(each)) == (whole.token_ids, 0, called(whole))
        assert _content(each) == _content(whole) and each.spans == whole.spans
        assert each.logprobs == pytest.approx(whole.logprobs, abs=0.01)


def _content(made):
    return made.completion["choices"][0]["message"]["content"] or ""


async def shares_prefixes_only_within_a_salt(server, *, token_in):
    cached = []
    async with server.worker(token_in=token_in) as upstreams:
        for salt in "old", "old", "new":
            with drawing_for(Drawing(salt=f"{salt}{token_in}")):
                made = await ask(upstreams, repeating(CALL) | {"max_tokens": 1})
            cached.append((made.completion["usage"].get("prompt_tokens_details") or {}).get("cached_tokens"))
    return [*map(bool, cached)] == [False, True, False]
