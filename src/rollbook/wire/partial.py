"""A reply that an engine made in several pieces, because it was aborted on the way.

Each piece after the first is asked for with all the tokens so far as its prompt. The engine takes those for
input, so whatever it counts or matches in its output has to be made up for here.
"""

import re
from typing import Any

from msgspec.structs import replace

from rollbook.wire import rows
from rollbook.wire.engine import Generation, matched_stop
from rollbook.wire.engine_extras import Experts, Span
from rollbook.wire.engine_tokens import chat_logprobs
from rollbook.wire.fields import Json, mapping
from rollbook.wire.jsontext import dumps, loads
from rollbook.wire.origins import has_media
from rollbook.wire.setbacks import ABORTS

_GRAMMARS = (
    *("structured_outputs", "regex", "ebnf", "json_schema", "structural_tag"),
    *("guided_json", "guided_regex", "guided_choice", "guided_grammar"),
)
_WITH_MEMORY = (
    *("presence_penalty", "frequency_penalty", "bad_words", "stop_regex", "thinking_token_budget"),
    *("repetition_detection", "custom_logit_processor", "use_beam_search", "watermark", "watermarking"),
    *("echo", "prompt_logprobs", "functions", "truncate_prompt_tokens"),
)
"""What these do depends on where the prompt ended."""
_LISTS = ("content", "tokens", "token_logprobs", "top_logprobs", "text_offset")
_MARKUP = re.compile(r"<.+>|\[.+\]")
"""How every special token is spelled."""
HALF_A_CHARACTER = "\ufffd"


class CannotContinue(Exception):
    """The reply has to start again. Its text is a word for why."""


def obstacle(request: Json, *, sglang: bool) -> str | None:
    """Why going on would sample otherwise than the request says, if it would."""
    tools = request.get("tools") or ()
    if (
        any(request.get(key) for key in _GRAMMARS)
        or request.get("response_format") not in (None, {"type": "text"})
        or request.get("tool_choice") not in (None, "auto", "none")
        or any(mapping(tool, "function").get("strict") for tool in tools)
    ):
        return "grammar"
    if any(map(has_media, request.get("messages", ()))):
        return "media"
    # vLLM's repetition penalty takes in the prompt too, so there it does not matter where a token stands.
    penalised = sglang and request.get("repetition_penalty") not in (None, 1)
    return "sampling" if penalised or any(request.get(key) for key in _WITH_MEMORY) else None


class Partial:
    def __init__(self, request: Json, first: Generation, text: str) -> None:
        """`first` is the aborted answer to `request`, and `text` is what its tokens say."""
        self._request, self._first = request, first
        self.choice: Json = first.completion["choices"][0]
        """That of the latest piece."""
        self.sglang = "matched_stop" in self.choice
        self.token_ids: list[int] = []
        self.piece_start = 0
        """Where the latest piece starts in `token_ids`."""
        self._hidden: set[int] = set()
        """The special tokens that the engine left out of its text."""
        self._logprobs: list[float] = []
        self._listed: Json = {}
        self._spans: list[Span] = []
        self.experts: Experts | None = None
        self.has_experts = False
        """The latest piece came with them."""
        self.text = ""
        self._joint = 0
        """Where the latest piece starts in `text`."""
        stop = request.get("stop") or ()
        self.stops = [each for each in ([stop] if isinstance(stop, str) else stop) if each]
        self.keeps_stop = bool(request.get("no_stop_trim" if self.sglang else "include_stop_str_in_output"))
        self.add(first, text)

    @property
    def prompt(self) -> bytes:
        """The next piece's."""
        return self._first.prompt + rows.ids_text(self.token_ids)

    @property
    def stop(self) -> Any:
        """The string or token that the engine, or `find_stop`, says it ended at."""
        return matched_stop(self.choice)

    @property
    def aborted(self) -> bool:
        return self.choice["finish_reason"] in ABORTS

    def add(self, piece: Generation, text: str) -> None:
        self.choice, start = piece.completion["choices"][0], len(self.token_ids)
        for span in piece.spans or (Span(None, 0, len(piece.token_ids)),):
            begins, ends = start + span.start, start + span.end
            if self._spans and (self._spans[-1].version, self._spans[-1].since) == (span.version, span.since):
                begins = self._spans.pop().start
            if begins < ends:
                self._spans.append(Span(span.version, begins, ends, span.since))
        self.token_ids += piece.token_ids
        self._logprobs += piece.logprobs
        self._list(loads(dumps(self.choice.get("logprobs") or {})))
        self._joint, self.text = len(self.text.rstrip(HALF_A_CHARACTER)), self.text + text
        self.piece_start, self.has_experts = start, bool(piece.experts)
        self._hidden |= {token for token, name in self.markup(start).items() if name not in text}
        if new := piece.experts:
            # A piece has the rows up to its end, from where it was asked to start or else from the first.
            old = self.experts
            kept = self._first.prompt.count(b",") + len(self.token_ids) - 1 > new.shape[0]
            if old and kept:
                new = Experts(new.dtype, (old.shape[0] + new.shape[0], *new.shape[1:]), old.data + new.data)
            self.experts = new

    def _list(self, logprobs: Json) -> None:
        """Keeps them as the first piece's endpoint lists them."""
        if "content" in self._listed and "content" not in logprobs:
            logprobs = {"content": [*chat_logprobs(logprobs, self._request.get("top_logprobs") or 0)]}
        if (offsets := self._listed.get("text_offset")) and offsets[-1] >= 0:
            shift = offsets[-1] + len(self._listed["tokens"][-1])
            logprobs["text_offset"] = [shift + offset for offset in logprobs.get("text_offset") or ()]
        for key in _LISTS:
            if isinstance(logprobs.get(key), list):
                self._listed.setdefault(key, []).extend(logprobs[key])

    def names(self, start: int) -> list[str]:
        """How the logprobs spell the tokens from `start` on."""
        if "content" in self._listed:
            return [str(entry.get("token")) for entry in self._listed["content"][start:]]
        return [*map(str, self._listed.get("tokens", [])[start:])]

    def markup(self, start: int) -> dict[int, str]:
        """The tokens from `start` on that may be special, with their spellings."""
        named = zip(self.token_ids[start:], self.names(start), strict=False)
        return {token: name for token, name in named if _MARKUP.fullmatch(name)}

    @property
    def shown_ids(self) -> list[int]:
        return [token for token in self.token_ids if token not in self._hidden]

    def may_be_in_stop(self) -> bool:
        """Whether the text ends with the start of a stop string, which the engine would then miss."""
        text = self.text
        return any(
            stop.startswith(text[at:])
            for stop in self.stops
            for at in range(max(0, len(text) - len(stop) + 1), len(text))
            if text[at] == stop[0]
        )

    def find_stop(self) -> bool:
        """Ends the reply if the latest piece, of one token, has completed a stop string."""
        if len(self.token_ids) <= (self._request.get("min_tokens") or 0):
            return False
        if found := self.to_first_stop(self.text, self._joint):
            self.end(len(self.token_ids), *found)
        return bool(found)

    def to_first_stop(self, text: str, old: int) -> tuple[str, str] | None:
        """`text` as it is cut by the first stop string that ends after `old` characters, and that string."""
        places = ((text.find(stop, max(0, old - len(stop) + 1)), stop) for stop in self.stops)
        if not (found := [(at + len(stop), at, stop) for at, stop in places if at >= 0]):
            return None
        end, start, stop = min(found)
        return text[: end if self.keeps_stop else start], stop

    def end(self, count: int, text: str, stop: str | int | None) -> None:
        """It ends with its first `count` tokens, which say `text`. With no `stop`, it was at its limit."""
        if self.experts and count < len(self.token_ids):
            self.experts = self.experts.rows(0, self.experts.shape[0] - len(self.token_ids) + count)
        for listed in *self._listed.values(), self.token_ids, self._logprobs:
            del listed[count:]
        self._spans = [replace(s, end=min(s.end, count)) for s in self._spans if s.start < count]
        self.text = text
        self.choice = self.choice | {"finish_reason": "length" if stop is None else "stop"}
        self.choice["matched_stop" if self.sglang else "stop_reason"] = stop

    def settings(self, most: int | None, *, stops: bool) -> Json:
        """What changes in the request for a next piece of at most so many tokens. None drops a field."""
        made, least, seed = len(self.token_ids), self._request.get("min_tokens"), self._request.get("seed")
        changes: Json = {"max_tokens": most, "max_completion_tokens": None} | (
            {} if stops else {"stop": None}
        )
        if least:
            changes["min_tokens"] = min(max(0, least - made), most or least)
        if type(seed) is int and seed >= 0 and not self.sglang:
            # vLLM would draw the first piece's random numbers again. SGLang's depend on the position.
            changes["seed"] = (seed + made * 0x9E3779B97F4A7C15) % 2**63
        return changes

    def whole(self) -> Generation:
        """As a text completion, with the logprobs in the first piece's form."""
        first, count = self._first, len(self.token_ids)
        choice = {key: value for key, value in self.choice.items() if key != "message"}
        choice |= {"text": self.text, "logprobs": self._listed}
        completion = first.completion | {"choices": [choice]}
        if isinstance(usage := completion.get("usage"), dict):
            asked = usage.get("prompt_tokens") or first.prompt.count(b",")
            counts = {"prompt_tokens": asked, "completion_tokens": count, "total_tokens": asked + count}
            completion["usage"] = counts | {"prompt_tokens_details": usage.get("prompt_tokens_details")}
        spans = tuple(self._spans) if any(span.version or span.since for span in self._spans) else ()
        return Generation(completion, first.prompt, self.token_ids, self._logprobs, spans, self.experts)
