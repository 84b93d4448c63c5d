"""Whether SGLang's chat endpoint gives a request the model's own `repetition_penalty`, as Qwen2.5 has.

It penalises only what a request has itself generated, so such a reply cannot go on after an abort. No route
shows the model's defaults. So the same greedy reply is asked for with the default and with no penalty: a
penalty moves every repeated token the same way, and the noise of batching does not.
"""

import asyncio
from typing import Any
from weakref import WeakValueDictionary

from cachetools import TLRUCache

from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.engines.servers.setup import Setup
from rollbook.wire import rows
from rollbook.wire.engine_answer import ASK_FOR, Generation
from rollbook.wire.parsing.jsontext import dumps, loads

_PROBE = {"messages": questions.GREETING, "max_tokens": 64, "ignore_eos": True, "temperature": 0}
_FEWEST_REPEATS = 4
_NEARLY_ALL = 0.8
_UNPENALISED_S = 3600
"""Noise can pass for a penalty, so that finding is kept for less long."""


class DefaultPenalty:
    def __init__(self, setup: Setup) -> None:
        self._setup = setup
        self._known: TLRUCache[Server, bool] = TLRUCache(
            1024, lambda _, applies, now: now + (questions.KNOWN_S if applies else _UNPENALISED_S)
        )
        self._asking: WeakValueDictionary[Server, asyncio.Lock] = WeakValueDictionary()

    async def may_apply(self, server: Server, model: Any, prompt: bytes) -> bool:
        """Any `prompt` is an aborted reply's, which the server is about to read again in any case."""
        if (await self._setup.sglangs_options(server) or {}).get("sampling_defaults") != "model":
            return False
        async with self._asking.setdefault(server, asyncio.Lock()):
            if (applies := self._known.get(server)) is None:
                if (applies := await _applies(server, model, prompt)) is None:
                    return True
                self._known[server] = applies
            return applies


async def _applies(server: Server, model: Any, prompt: bytes) -> bool | None:
    body = (
        _PROBE
        | ASK_FOR
        | {
            "model": model or "default",
            "input_ids": rows.prompt_ids(prompt) if prompt else None,
            "top_logprobs": 2,
        }
    )
    default = await questions.generated(server, body)
    plain = await questions.generated(server, body | {"repetition_penalty": 1})
    if not default or not plain:
        return None
    tokens, shifts = default.token_ids, []
    for at, (ours, theirs) in enumerate(zip(_margins(default), _margins(plain), strict=False)):
        if tokens[at] != plain.token_ids[at]:
            break
        if tokens[at] in tokens[:at]:
            shifts.append(ours - theirs)
    if len(shifts) < _FEWEST_REPEATS:
        return None
    one_way = max(sum(shift < 0 for shift in shifts), sum(shift > 0 for shift in shifts))
    return one_way >= _NEARLY_ALL * len(shifts)


def _margins(made: Generation) -> list[float]:
    """How far each token led the next likeliest, since the logprob of a certain one rounds to 0."""
    margins = []
    for entry, logprob in zip(
        loads(dumps(made.completion))["choices"][0]["logprobs"]["content"], made.logprobs, strict=True
    ):
        match entry:
            case {"top_logprobs": [_, {"logprob": float(second)}, *_]}:
                logprob -= second
        margins.append(logprob)
    return margins
