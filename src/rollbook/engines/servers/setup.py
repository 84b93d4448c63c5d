"""What a server does to a request because of how it was started, and shows in no answer."""

from functools import partial
from typing import Any, Literal

from rollbook.engines.servers import named_templates, questions
from rollbook.engines.servers.memory import Memory
from rollbook.engines.servers.questions import Server
from rollbook.wire.engine_answer import ASK_FOR
from rollbook.wire.parsing.fields import Json
from rollbook.wire.tool_use import ToolUse

Shown = bool | Literal["unknown"]

_PENALTIES = ("presence_penalty", "frequency_penalty", "repetition_penalty")
_AT_RANDOM = {"seed": 1, "temperature": 2, "top_p": 1, "top_k": 1000, "min_p": 0, "ignore_eos": True}
_UNLIKELY = -10.0
"""Tokens with a higher logprob in all might come twice by chance."""


class Setup(Memory):
    async def sglangs_options(self, server: Server) -> Json | None:
        """Its scheduler answers one such request in each step, and an update aborts thousands of calls."""
        found = await self.recall(server, partial(questions.look_up, server, b"/server_info", root=True))
        return found if isinstance(found, dict) else None

    async def shortest_model(self, server: Server) -> Json | None:
        listing = await self.recall((server, "models"), partial(questions.look_up, server, b"/models"))
        return questions.find_listed_model(listing, None)

    async def is_sglang(self, server: Server) -> bool:
        """vLLM may have that route too, but there it takes seconds, or crashes."""
        if questions.is_vllm(await self.shortest_model(server)):
            return False
        return "tool_call_parser" in (await self.sglangs_options(server) or {})

    async def sglangs_cap(self, server: Server) -> int | None:
        """It would grant that anew to each piece. It shows it only with `SGLANG_EXPOSE_OWN_ENV_VARS`."""
        match await self.sglangs_options(server):
            case {"internal_states": [{"env_vars": {"SGLANG_MAX_NEW_TOKENS_LIMIT": str(cap)}}, *_]}:
                return int(cap) or None if cap.isdecimal() else None
        return None

    async def sglangs_stops(self, server: Server, request: Json) -> list[Any] | None:
        """The `stop` that a chat completion needs if its prompt goes as ids. None if that is not known."""
        own = request.get("stop") or []
        own = own if isinstance(own, list) else [own]
        if request.get("ignore_eos") or not (options := await self.sglangs_options(server)):
            return own

        async def about_model() -> Json:
            found = await questions.look_up(server, b"/model_info", root=True)
            return found if isinstance(found, dict) else {}

        added = named_templates.stops(options, await self.recall((server, "model"), about_model))
        return None if added is None else [each for each in added if each not in own] + own

    async def vllms_penalties(self, server: Server, model: Any) -> Json | None:
        """What a request gets that names none. It may lack `repetition_penalty`."""
        return await self.recall((server, str(model)), partial(_penalties, server, model))

    async def vllms_text_cap(self, server: Server, model: Any) -> int | None:
        """Its `max_new_tokens`, which it would grant anew to each piece of a reply."""

        async def question() -> int:
            return await questions.text_cap(server, model) or 0

        return await self.recall((server, str(model), "cap"), question) or None

    async def is_special(self, server: Server, model: Any, token: int) -> bool:
        return await self.recall(("special", token), partial(questions.is_special, server, model, token))

    async def seeds_by_position(self, server: Server, model: Any) -> bool:
        """Whether vLLM has shown that a seeded reply goes on as it would have, if it keeps its seed.

        Its newer model runner draws from the seed and the position. The older has a stream for each request.
        """
        return await self.recall((server, str(model), "seeds"), partial(_seeds_by_position, server, model))

    async def makes_grammar(
        self, server: Server, model: Any, use: ToolUse, *, sglang: bool, within_s: float | None = None
    ) -> Shown:
        """Of tools that are offered in this way. Servers of one kind are taken to be set up alike."""

        async def question() -> Shown:
            if not sglang:
                return await _vllm_makes_grammar(server, model, use)
            if (options := await self.sglangs_options(server)) is not None:
                has_grammars = options.get("grammar_backend", "none") != "none"
                return has_grammars and await _sglang_makes_grammar(server, model, use)
            return "unknown"

        return await self.recall((sglang, use), question, within_s=within_s)


async def _vllm_makes_grammar(server: Server, model: Any, use: ToolUse) -> Shown:
    body = {"model": model, "messages": questions.GREETING} | use.example()
    match await questions.look_up(server, questions.RENDER, body):
        case {"sampling_params": dict(settings)}:
            return bool(settings.get("structured_outputs"))
    return "unknown"


async def _sglang_makes_grammar(server: Server, model: Any, use: ToolUse) -> Shown:
    """No route shows it. But a grammar allows nothing after an end token, even with `ignore_eos`.

    The first request finds that token, and shows that a grammar would not be waiting for a thought to end.
    """
    body = {"model": model or "default", "messages": questions.GREETING, "max_tokens": 3, "temperature": 0}
    body |= ASK_FOR | {"chat_template_kwargs": questions.NO_THOUGHT}
    held = await questions.generated(server, body | {"regex": "a"})
    if not held or held.completion["choices"][0]["finish_reason"] != "stop" or len(held.token_ids) != 2:
        return "unknown"
    end = held.token_ids[-1]
    ending = {"ignore_eos": True, "logit_bias": {str(end): 100}}
    made = await questions.generated(server, body | use.example() | ending)
    return made.token_ids != [end] * 3 if made else "unknown"


async def _seeds_by_position(server: Server, model: Any) -> bool:
    """A few tokens are drawn, and then all but the first again."""
    body = _AT_RANDOM | ASK_FOR | {"model": model, "logprobs": 0}
    whole = await questions.generated(server, body | {"prompt": [0], "max_tokens": 4})
    if whole and sum(whole.logprobs[1:]) < _UNLIKELY:
        first, *others = whole.token_ids
        rest = await questions.generated(server, body | {"prompt": [0, first], "max_tokens": 3})
        return bool(rest and rest.token_ids == others)
    return False


async def _penalties(server: Server, model: Any) -> Json | None:
    """The first route needs `--enable-scale-out`. The second costs a token."""
    for path, body in (
        (questions.RENDER, {"messages": questions.GREETING}),
        (b"/responses", {"input": questions.GREETING, "max_output_tokens": 1, "store": False}),
    ):
        match await questions.look_up(server, path, body | {"model": model}):
            case {"sampling_params": {"presence_penalty": _} as found} | ({"presence_penalty": _} as found):
                return {key: found[key] for key in _PENALTIES if key in found}
    return None
