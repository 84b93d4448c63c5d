"""The model and the sampling settings that the cluster sends to the engine, whatever an agent asked for.

They are put in on the way to the engine. A request's fingerprint and row stay the agent's own, so a repeat is
still recognised after the settings have changed.
"""

import msgspec

from rollbook.core.models import Overrides
from rollbook.wire.engine_answer import SETTINGS_END, Generation, token_limit
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps, loads

_DISTRIBUTION = (
    *("temperature", "top_p", "top_k", "min_p", "repetition_penalty", "presence_penalty"),
    *("frequency_penalty", "logit_bias", "use_beam_search", "allowed_token_ids", "bad_words"),
    *("custom_logit_processor", "custom_params", "logits_processors", "vllm_xargs"),
)
"""Pinning one of these drops the agent's others, or its `top_p` would still truncate a pinned temperature."""
_ADAPTER = "lora_path"
"""SGLang takes it beside `model`."""
_LIMITS = ("max_tokens", "max_completion_tokens")
_READ = (*_LIMITS, *_DISTRIBUTION)
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class Pins:
    def __init__(self, model: str | None, sampling: Json, priority: int | None = None) -> None:
        self._given = model, sampling
        self._model: Json = {"model": model} if model else {}
        self._priority: Json = {} if priority is None else {"priority": priority}
        self._limit: int | None = sampling.get("max_tokens")
        self._distribution = {key: value for key, value in sampling.items() if key != "max_tokens"}

    def under(self, model: str | None, overrides: Overrides | None) -> "Pins":
        """With a name that outranks its own, and a rollout's settings, each in place of its namesake."""
        own, sampling = self._given
        if not overrides:
            return Pins(model or own, sampling)
        return Pins(model or own, sampling | overrides.sampling, overrides.priority)

    def on_completion(self, body: bytes, room: int | None = None) -> tuple[bytes, Json]:
        """A chat or text completion's body to send, and the changes for `noting`. None drops a setting.

        `room` lowers the pinned limit.
        """
        if not (self._model or self._distribution or self._limit or self._priority):
            return body, {}
        fields, history = _split(body)
        changes = self._model | self._priority | self._sampling(fields, room or self._limit)
        if self._model and _ADAPTER in fields:
            changes[_ADAPTER] = None
        return _joined(fields, history, changes), changes

    def imposed_limit(self, body: bytes) -> int | None:
        """The pinned limit, if the request has none of its own."""
        return self._limit if self._limit and token_limit(_split(body)[0]) is None else None

    def _sampling(self, asked: Json, most: int | None) -> Json:
        """A pinned limit is a ceiling, since a lower one may be all that is left of the context."""
        dropped = (*(_DISTRIBUTION if self._distribution else ()), *(_LIMITS if self._limit else ()))
        changes: Json = {key: None for key in dropped if key in asked} | self._distribution
        if most:
            limit = token_limit(asked)
            changes["max_tokens"] = min(limit, most) if type(limit) in (int, float) else most
        return changes


def with_settings(body: bytes, changes: Json) -> bytes:
    """None drops a setting."""
    return _joined(*_split(body), changes)


def renamed(body: bytes, model: str) -> bytes:
    return Pins(model, {}).on_completion(body)[0]


def settings_in(body: bytes) -> Json:
    """Only those that can be pinned are parsed."""
    return _split(body)[0]


def noting(made: Generation, changes: Json) -> Generation:
    """So that the call's span shows what the engine got."""
    return made._replace(added=dumps(changes | loads(made.added or b"{}"))) if changes else made


def _split(body: bytes) -> tuple[Json, memoryview | None]:
    if (end := body.find(SETTINGS_END)) < 0:
        return _fields(body), None
    return _fields(body[:end] + b"}"), memoryview(body)[end:]


def _fields(body: bytes) -> Json:
    """What no pin reads stays as it was written."""
    try:
        fields: Json = _decode_fields(body)
    except ValueError:  # It has an infinity.
        return dict(loads(body))
    return fields | {key: loads(bytes(memoryview(fields[key]))) for key in _READ if key in fields}


def _joined(fields: Json, history: memoryview | None, changes: Json) -> bytes:
    kept = {key: value for key, value in fields.items() if key not in changes}
    settings = dumps(kept | {key: value for key, value in changes.items() if value is not None})
    return b"".join((settings[:-1], history)) if history else settings
