"""A reply that an engine made in several pieces, because it was aborted on the way.

Each piece after the first is asked for with all the tokens so far as its prompt. The engine takes those for
input, so whatever it counts or matches in its output has to be made up for here.
"""

import re
from collections import Counter
from itertools import accumulate
from typing import Any

from msgspec.structs import replace

from rollbook.core.worker.kept import Kept
from rollbook.engines.forms.engine_tokens import HALF_A_CHARACTER, chat_logprobs
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation, matched_stop
from rollbook.wire.engine_extras import Experts, Span
from rollbook.wire.engine_failures import ABORTS
from rollbook.wire.parsing.fields import Json, mapping
from rollbook.wire.parsing.jsontext import dumps, loads

_GRAMMARS = (
    *("structured_outputs", "regex", "ebnf", "json_schema", "structural_tag"),
    *("guided_json", "guided_regex", "guided_choice", "guided_grammar"),
)
WITH_MEMORY = (
    *("bad_words", "stop_regex", "thinking_token_budget", "max_thinking_tokens", "custom_params"),
    *("repetition_detection", "custom_logit_processor", "use_beam_search", "watermark", "watermarking"),
    *("echo", "prompt_logprobs", "functions", "truncate_prompt_tokens", "return_meta_info"),
)
"""What these do depends on where the prompt ended."""
ADDED_PENALTIES = ("frequency_penalty", "presence_penalty")
_MOST_BIAS = 100
_LISTS = ("content", "tokens", "token_logprobs", "top_logprobs", "text_offset")
_MARKUP = re.compile(r"<.+>|\[.+\]")
"""How every special token is spelled."""


class CannotContinue(Exception):
    """The reply has to start again. Its text is a word for why."""


def has_grammar(request: Json) -> bool:
    return (
        any(request.get(key) for key in _GRAMMARS)
        or request.get("response_format") not in (None, {"type": "text"})
        or forces_a_call(request)
        or any(mapping(tool, "function").get("strict") for tool in request.get("tools") or ())
    )


def forces_a_call(request: Json) -> bool:
    return request.get("tool_choice") not in (None, "auto", "none")


def counts_tokens(request: Json) -> bool:
    """It has a penalty that is added for the reply's tokens, which a bias can stand in for."""
    return any(request.get(key) for key in ADDED_PENALTIES)


def samples_otherwise(request: Json, *, sglang: bool) -> bool:
    """Whether it would, if its first tokens were part of its prompt, in a way that nothing makes up for."""
    if any(request.get(key) for key in WITH_MEMORY):
        return True
    # vLLM's repetition penalty takes in the prompt too, so there it does not matter where a token stands.
    # But it multiplies a bias, and not the penalty that this stands in for.
    return (sglang or counts_tokens(request)) and request.get("repetition_penalty") not in (None, 1)


def ends_within(text: str, markers: list[str]) -> bool:
    return any(
        marker.startswith(text[at:])
        for marker in markers
        for at in range(max(0, len(text) - len(marker) + 1), len(text))
        if text[at] == marker[0]
    )


def may_be_json(text: str) -> bool:
    """A parser takes that for a thought, if a grammar has kept the model from having one."""
    return text.lstrip().startswith(("{", '"', "[{", '["', "[\n"))


def unbegun(*, sglang: bool) -> Generation:
    """It stands for an engine's answer, where all that matters is which engine that is."""
    choice: Json = {
        "message": {},
        "finish_reason": "abort",
        "matched_stop" if sglang else "stop_reason": None,
    }
    return Generation({"choices": [choice]}, b"", [], [])


def without_tokens(made: Generation) -> Generation:
    """As if it had been aborted before its first."""
    choice = made.completion["choices"][0]
    listed: Json = {key: [] for key in _LISTS if key in (choice.get("logprobs") or ())}
    choice = choice | {"message": {}, "text": "", "finish_reason": "abort", "logprobs": listed}
    return Generation(made.completion | {"choices": [choice]}, made.prompt, [], [])


def text_logprobs(entries: list[Json]) -> Json:
    names = [entry["token"] for entry in entries]
    return {
        "tokens": names,
        "token_logprobs": [entry["logprob"] for entry in entries],
        "top_logprobs": [{top["token"]: top["logprob"] for top in each["top_logprobs"]} for each in entries],
        "text_offset": [*accumulate(map(len, names), initial=0)][:-1],
    }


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
        self._kept: list[Kept | None] = []
        """Of each piece that has tokens."""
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
            if span.start < 0:  # The end of a stream names the weights of its earlier pieces too.
                self._keep_spans_to(begins)
            if self._spans and (self._spans[-1].version, self._spans[-1].since) == (span.version, span.since):
                begins = self._spans.pop().start
            if begins < ends:
                self._spans.append(Span(span.version, begins, ends, span.since))
        self.token_ids += piece.token_ids
        self._fingerprint = piece.completion.get("system_fingerprint")
        self._logprobs += piece.logprobs
        if piece.token_ids:
            self._kept.append(piece.kept)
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

    def _keep_spans_to(self, count: int) -> None:
        self._spans = [replace(s, end=min(s.end, count)) for s in self._spans if s.start < count]

    def _list(self, logprobs: Json) -> None:
        """Keeps them as the first piece's endpoint lists them."""
        most = self._request.get("top_logprobs") or 0
        if "content" in self._listed and "content" not in logprobs:
            logprobs = {"content": [*chat_logprobs(logprobs, most)]}
        elif "content" in self._listed and most == 0:  # vLLM's route for ids lists one even so.
            logprobs = {"content": [entry | {"top_logprobs": []} for entry in logprobs["content"] or ()]}
        elif "tokens" in self._listed and "content" in logprobs:
            logprobs = text_logprobs(logprobs["content"])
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
        return ends_within(self.text, self.stops)

    def find_stop(self) -> bool:
        """Ends the reply if the latest piece, of one token, has completed a stop string.

        Only vLLM lets one pass before `min_tokens`.
        """
        if not self.sglang and len(self.token_ids) <= (self._request.get("min_tokens") or 0):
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
        self._keep_spans_to(count)
        self._kept = [(kept := Kept.joined(self._kept)) and kept.first(count)]
        self.text = text
        self.choice = self.choice | {"finish_reason": "length" if stop is None else "stop"}
        self.choice["matched_stop" if self.sglang else "stop_reason"] = stop

    def settings(self, most: int | None, *, stops: bool, new_seed: bool) -> Json:
        """What changes in the request for a next piece of at most so many tokens. None drops a field."""
        made, least = len(self.token_ids), self._request.get("min_tokens")
        changes: Json = {"max_tokens": most, "max_completion_tokens": None} | (
            {} if stops else {"stop": None}
        )
        if least:
            changes["min_tokens"] = min(max(0, least - made), most or least)
        if new_seed:
            changes["seed"] = (self._request["seed"] + made * 0x9E3779B97F4A7C15) % 2**63
        if counts_tokens(self._request):
            changes["logit_bias"] = self._bias()
        return changes

    def _bias(self) -> dict[str, float]:
        """The request's own, less the penalties that the tokens so far have earned."""
        each, once = (self._request.get(key) or 0 for key in ADDED_PENALTIES)
        bias = dict(mapping(self._request, "logit_bias"))
        for token, count in Counter(map(str, self.token_ids)).items():
            bias[token] = max(-_MOST_BIAS, min(bias.get(token, 0) - each * count - once, _MOST_BIAS))
        return bias

    def whole(self) -> Generation:
        """As a text completion, with the logprobs in the first piece's form."""
        first, count = self._first, len(self.token_ids)
        choice = {key: value for key, value in self.choice.items() if key != "message"}
        choice |= {"text": self.text, "logprobs": self._listed}
        completion = first.completion | {"choices": [choice]}
        if self._fingerprint:
            completion["system_fingerprint"] = self._fingerprint
        if isinstance(usage := completion.get("usage"), dict):
            asked = usage.get("prompt_tokens") or first.prompt.count(b",")
            counts = {"prompt_tokens": asked, "completion_tokens": count, "total_tokens": asked + count}
            completion["usage"] = counts | {"prompt_tokens_details": usage.get("prompt_tokens_details")}
        spans = tuple(self._spans) if any(span.version or span.since for span in self._spans) else ()
        made = Generation(completion, first.prompt, self.token_ids, self._logprobs, spans, self.experts)
        return made._replace(kept=Kept.joined(self._kept))
