"""vLLM gives masks and ids of top logprobs only at its route for ids, which `--enable-scale-out` adds.

So a completion is first rendered, which settles its prompt and its sampling, and then sent there. That route
lists either the tokens' ids or their text. For top logprobs it is asked for ids, and a third request, to
`derender`, gives the text. A stream would need that for each chunk, so such a reply is not streamed.

A prompt's ids may take a megabyte, so they are never parsed, and cross the network as seldom as they can.
"""

import asyncio
from collections.abc import Callable
from operator import attrgetter
from typing import Any, NotRequired, TypedDict

import _rollbook_native as native
import msgspec
from msgspec import Raw, Struct

from rollbook.core.limits import MIB
from rollbook.core.worker.kept import Candidates, Kept
from rollbook.engines.forms.partial import text_logprobs
from rollbook.engines.recording.detour import Ask, fields_of
from rollbook.engines.resume import split_chat
from rollbook.engines.resume.continuation import CHAT, TEXT
from rollbook.wire import engine_kept
from rollbook.wire.engine_answer import SETTINGS_END, Generation
from rollbook.wire.engine_failures import unusable
from rollbook.wire.parsing.fields import Json, invalid
from rollbook.wire.parsing.jsontext import dumps, loads

_MALFORMED = ValueError, LookupError, TypeError, AttributeError, RecursionError
_OF_THE_TEXT = (
    *("stop", "stop_token_ids", "ignore_eos", "min_tokens", "include_stop_str_in_output"),
    *("skip_special_tokens", "spaces_between_special_tokens"),
)
_ENVELOPE = (
    *("created", "model", "usage", "system_fingerprint"),
    *("prompt_logprobs", "prompt_token_ids", "kv_transfer_params"),
)
_NOT_OF_A_COMPLETION = "aux_objects", "output_mode"
_OWN_PROMPT = SETTINGS_END + b'"prompt":['
_IDS = b'"token_ids":['
_AS_PAIR = attrgetter("logprob", "token_id")
_STAND_IN = 7_305_196_482_113_907


class _Entry(Struct, gc=False):
    token_id: int
    logprob: float
    rank: int | None = None
    top_logprobs: list["_Entry"] = []


class _Listed(Struct):
    content: list[_Entry] | None = None


class _Spelled(TypedDict):
    """Without its list of bytes, which would take half of the time to parse."""

    token: str
    logprob: float
    top_logprobs: NotRequired[list["_Spelled"]]


class _SpelledList(TypedDict):
    content: list[_Spelled] | None


_decode_spelled: Callable[[bytes], Any] = msgspec.json.Decoder(_SpelledList).decode


class VllmDetour:
    def __init__(self, *, has_masks: bool, top: int, context: int) -> None:
        """A server that `has_masks` was started with `--return-sampling-mask`. `context` is 0 if unknown."""
        self._context = context
        self._has_masks, self._top, self.may_stream = has_masks, top, not top
        self._path = self._body = b""
        self._sampling: Json = {}
        self._unechoed: tuple[bytes, int, int] | None = None
        """The body that was sent, and where its ids are, if the answer is not to repeat them."""
        self._masks: Candidates | None = None
        self._likeliest: Candidates | None = None

    async def request(self, ask: Ask, path: bytes, body: bytes) -> tuple[bytes, bytes]:
        self._path, self._body, self._likeliest = path, body, None
        self._unechoed, self._masks = None, None
        short, ids = self._without_prompt(body) if path == TEXT else (body, None)
        rendered = body if path == split_chat.GENERATE else await ask(path + b"/render", short)
        try:
            settled, its_ids = _apart(rendered, listed=path == TEXT)
            if path != split_chat.GENERATE:
                settled = split_chat.for_generate(settled, settled["token_ids"])
            self._sampling = sampling = settled["sampling_params"]
            if self._has_masks and sampling.get("temperature") == 0:  # Such a server takes it only so.
                sampling = sampling | {"temperature": 1, "top_k": 1}
            if self._has_masks and sampling.get("top_k", 0) <= 0:  # It would answer 500, and give no reason.
                raise invalid(
                    "The model server gives sampling masks, so it needs a `top_k` above 0. Pin one."
                )
            if self._top and (own := sampling.get("logprobs") or 0) >= 0:
                sampling = sampling | {"logprobs": max(own, self._top)}
        except _MALFORMED:
            raise unusable("its rendering of the request is malformed") from None
        mode = "tokens" if self._top else "derender" if path == CHAT else "text"
        settled |= {"sampling_params": sampling, "output_mode": mode}
        if not (ids := ids or its_ids):
            return split_chat.GENERATE, dumps(settled)
        # A stream is read as it comes, and the server expands the placeholders of media.
        echoed = any(_is_given(settled.get(key)) for key in ("stream", "content_parts"))
        del settled["token_ids"]
        settings = dumps(settled | {"return_token_ids": echoed})
        sent = b"".join((settings[:-1], b",", _IDS, ids, b"]}"))
        self._unechoed = None if echoed else (sent, len(settings) + len(_IDS), len(sent) - 2)
        return split_chat.GENERATE, sent

    def _without_prompt(self, body: bytes) -> tuple[bytes, memoryview | None]:
        """A text completion with one token for its prompt, and that prompt, if it would be rendered alike.

        The prompt counts only if it is truncated, or leaves less room than the request's limit.
        """
        start = body.find(_OWN_PROMPT) + len(_OWN_PROMPT)
        if start < len(_OWN_PROMPT) or (end := body.find(b"]", start)) < 0:
            return body, None
        short = b"%b0%b" % (body[:start], body[end:])
        limit = (settings := loads(short)).get("max_tokens")
        if type(limit) is not int or settings.get("truncate_prompt_tokens") is not None:
            return body, None
        fits = native.count_commas(body, start, end) + 1 + limit <= self._context
        return (short, memoryview(body)[start:end]) if fits else (body, None)

    def asks_for_less(self, status: int, reason: str) -> bool:
        return False

    async def answer(self, ask: Ask, answer: bytes) -> tuple[bytes, bytes]:
        chat, prompt = self._path == CHAT, b""
        if self._unechoed:
            prompt, spaced = native.listed(*self._unechoed)
            prompt, self._unechoed = prompt.translate(None, b" \n\r\t") if spaced else prompt, None
        if self._top and not self._sampling.get("logprobs"):
            answer, self._likeliest = engine_kept.cut_top_from_vllms(answer, self._top)
        answer, self._masks = engine_kept.cut_from_vllms(answer)
        try:
            given = fields_of(answer)
            choice = await _unless_small(len(answer), self._read_choice, given["choices"])
            if self._top:
                ids = Raw(b"[%b]" % prompt[:-1]) if prompt else given["prompt_token_ids"]
                choice |= await self._with_text(ask, ids, choice)
            elif not chat:
                choice["logprobs"] = text_logprobs(
                    _decode_spelled(dumps(choice["logprobs"]))["content"] or []
                )
        except _MALFORMED:
            raise unusable("it is not an answer of the route for ids") from None
        envelope = {key: given[key] for key in _ENVELOPE if key in given} | {"id": given.get("request_id")}
        envelope |= {"object": "chat.completion" if chat else "text_completion", "choices": [choice]}
        return dumps(envelope | {"prompt_token_ids": []} if prompt else envelope), prompt

    def _read_choice(self, choices: Any) -> Json:
        """With only as many top logprobs as the request asked for. The rest are kept here."""
        choice = fields_of(dumps(choices)[1:-1], unparsed=("logprobs",))
        choice = {key: value for key, value in choice.items() if key not in _NOT_OF_A_COMPLETION}
        choice["token_ids"] = tokens = loads(dumps(choice["token_ids"]))
        if self._likeliest:
            self._likeliest = self._likeliest if len(self._likeliest.lengths) == len(tokens) else None
        elif self._top:
            listed = msgspec.json.decode(dumps(choice["logprobs"]), type=_Listed | None)
            entries = (listed and listed.content) or []
            rows = (map(_AS_PAIR, each.top_logprobs) for each in entries)
            self._likeliest = engine_kept.likeliest(rows, tokens, self._top)
            if (own := self._sampling.get("logprobs") or 0) >= 0:
                for each in entries:  # The sampled token is first, and is listed whatever its rank.
                    each.top_logprobs[1:] = [
                        top for top in each.top_logprobs[1 : own + 1] if (top.rank or 0) <= own
                    ]
            choice["logprobs"] = {"content": entries}
        return choice

    async def _with_text(self, ask: Ask, prompt: Raw, choice: Json) -> Json:
        """The fields of the choice that the usual route would have spelled out."""
        if not choice["token_ids"]:  # That route refuses it.
            return {"logprobs": None, "message": {}} if self._path == CHAT else {"logprobs": None, "text": ""}
        made = {
            key: choice.get(key) for key in ("index", "token_ids", "logprobs", "finish_reason", "stop_reason")
        }
        generated = {"prompt_token_ids": prompt, "choices": [made]}
        if self._path == CHAT:
            route, body = CHAT, {"chat_request": Raw(self._body), "generate_response": generated}
        else:
            request = {key: self._sampling[key] for key in _OF_THE_TEXT if key in self._sampling}
            request |= {"prompt": [0], "max_tokens": None, "logprobs": self._sampling.get("logprobs") or 0}
            request["return_tokens_as_token_ids"] = fields_of(self._body).get("return_tokens_as_token_ids")
            route, body = TEXT, {"completion_request": request, "generate_responses": [generated]}
        spelled = fields_of(_only(dumps(fields_of(await ask(route + b"/derender", dumps(body)))["choices"])))
        return {
            key: spelled[key] for key in ("text", "message", "logprobs", "finish_reason") if key in spelled
        }

    def completed(self, made: Generation) -> Generation:
        if self._masks:
            made = made._replace(kept=engine_kept.from_vllm(self._masks, made.token_ids))
        if not self._likeliest:
            return made
        return made._replace(kept=(made.kept or Kept())._replace(top_logprobs=self._likeliest))


def _apart(rendered: bytes, *, listed: bool) -> tuple[Json, memoryview | None]:
    """A rendering's fields and, if they could be cut out before it was parsed, its ids."""
    start = rendered.find(_IDS) + len(_IDS)
    if start >= len(_IDS) and (end := rendered.find(b"]", start)) > start:
        short = b"%b%d%b" % (rendered[:start], _STAND_IN, rendered[end:])
        fields = fields_of(_only(short) if listed else short)
        if dumps(fields.get("token_ids")) == b"[%d]" % _STAND_IN:
            return fields, memoryview(rendered)[start:end]
    return fields_of(_only(rendered) if listed else rendered), None


def _is_given(value: Any) -> bool:
    return dumps(value) not in (b"null", b"false", b"[]")


def _only(listed: bytes) -> Raw:
    [item] = msgspec.json.decode(listed, type=list[Raw])
    return item


async def _unless_small(size: int, work: Any, argument: Any) -> Json:
    """In a thread, so that a long reply does not stop the worker's other calls."""
    found: Json = work(argument) if size < MIB else await asyncio.to_thread(work, argument)
    return found
