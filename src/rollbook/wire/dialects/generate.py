"""SGLang's `/generate`, with `input_ids`. It becomes a text completion, so any engine can serve it."""

from collections.abc import Sequence

from rollbook.core.errors import ApiError
from rollbook.wire.dialects.completions import DONE, listed
from rollbook.wire.dialects.dialect import Dialect, server_sent
from rollbook.wire.fingerprints.transcript import Place
from rollbook.wire.parsing.fields import Json, flag, invalid, mapping, unsupported
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.token_request import TokenRequest, prompt_of, read_token_body

_DEFAULTS = {
    "max_tokens": 128,
    "temperature": 1,
    "top_p": 1,
    "top_k": -1,
    "min_p": 0,
    "repetition_penalty": 1,
}
"""SGLang's own. They are spelled out, since vLLM would take the model's instead."""
_IMPLIED = {"presence_penalty": 0, "frequency_penalty": 0, "skip_special_tokens": True}
"""The same, but stored calls' fingerprints lack these, and a restored agent's repeat must match those."""
_RENAMED = {"max_new_tokens": "max_tokens", "min_new_tokens": "min_tokens", "sampling_seed": "seed"}
_SAMPLING = (
    *(
        "temperature",
        "top_p",
        "top_k",
        "min_p",
        "frequency_penalty",
        "presence_penalty",
        "repetition_penalty",
    ),
    *(
        "stop",
        "stop_token_ids",
        "stop_regex",
        "n",
        "json_schema",
        "regex",
        "ebnf",
        "ignore_eos",
        "logit_bias",
    ),
    *("skip_special_tokens", "spaces_between_special_tokens", "no_stop_trim", "custom_params"),
)
_GRAMMARS = {"json_schema": "json", "regex": "regex", "ebnf": "grammar"}
"""By vLLM's names for them."""
_PASSED = (
    *("model", "user", "stub", "lora_path", "custom_logit_processor", "priority", "extra_key", "cache_salt"),
    *("session_id", "routed_dp_rank", "custom_labels"),
)
_OWN = (
    *("input_ids", "sampling_params", "stream", "return_logprob", "return_text_in_logprobs"),
    *("return_prompt_token_ids", "logprob_start_len", "rid", "log_metrics", "no_logs", "routing_key"),
)
_WHY_NOT = {
    "text": "Tokenise it, and send `input_ids`.",
    "return_routed_experts": "Start rollbook with --routed-experts, and read them from the samples.",
    "top_logprobs_num": "Ask /v1/completions for `logprobs` instead.",
    "image_data": "Send images to /v1/chat/completions.",
}


class Generate(Dialect):
    id_prefix = "cmpl-"

    @staticmethod
    def read(text: bytes, place: Place | None = None) -> Json:
        return read_token_body(text, "input_ids")

    def __init__(self, body: Json) -> None:
        super().__init__(body)
        self._logprobs = flag(body, "return_logprob")
        self._pieces = flag(body, "return_text_in_logprobs")
        self._echoed: bytes | None = None

    def request(self, body: Json, earlier: Sequence[bytes] = (), place: Place | None = None) -> TokenRequest:
        for key, value in body.items():
            if value and key not in _OWN and key not in _PASSED:
                raise unsupported(f"`{key}` is not served at /generate. {_WHY_NOT.get(key, '')}".rstrip())
        prompt = prompt_of(body, "input_ids")
        start = body.get("logprob_start_len")
        if self._logprobs and start not in (None, -1) and start != prompt.count(b","):
            raise unsupported(
                "`logprob_start_len` must be -1, because only the reply's logprobs are recorded."
            )
        asked = {key: body[key] for key in _PASSED if key in body} | _settings(
            mapping(body, "sampling_params")
        )
        self._echoed = prompt if flag(body, "return_prompt_token_ids") else None
        return TokenRequest(
            asked | {"return_token_ids": True, "logprobs": 0 if self._logprobs else None}, prompt, _IMPLIED
        )

    def reply(self, completion: bytes) -> bytes:
        return dumps(self._answer(loads(completion)))

    def events(self, completion: Json) -> bytes:
        return server_sent([self._answer(completion)], named=False) + DONE

    def keep_alive(self, call: str, now: int) -> bytes:
        nothing = {"text": "", "output_ids": [], "meta_info": {"id": call, "finish_reason": None}}
        return server_sent([nothing], named=False)

    def failure(self, error: ApiError) -> bytes:
        return server_sent([self.error(error)], named=False)

    def _answer(self, completion: Json) -> Json:
        choice, usage = completion["choices"][0], completion.get("usage") or {}
        ids = choice["token_ids"]
        meta = {
            "id": completion["id"],
            "finish_reason": _ending(choice),
            "prompt_tokens": usage.get("prompt_tokens"),
            "completion_tokens": len(ids),
            "cached_tokens": (usage.get("prompt_tokens_details") or {}).get("cached_tokens") or 0,
            "weight_version": "default",
        } | (completion.get("metadata") or {})
        if self._logprobs:
            logprobs = choice.get("logprobs") or {}
            pieces = (self._pieces and logprobs.get("tokens")) or [None] * len(ids)
            values = logprobs.get("token_logprobs") or ()
            meta["input_token_logprobs"] = []
            meta["output_token_logprobs"] = list(zip(values, ids, pieces, strict=False))
        answer = {"text": choice["text"], "output_ids": ids, "meta_info": meta}
        return answer | {"prompt_token_ids": listed(self._echoed)} if self._echoed else answer


def _settings(sampling: Json) -> Json:
    """A text completion's fields for `sampling_params`, in both engines' words."""
    if sampling.get("max_new_tokens", 0) is None:
        raise invalid("`sampling_params.max_new_tokens` must be a number, or be left out to get 128.")
    settings: Json = dict(_DEFAULTS)
    for key, value in sampling.items():
        if value is None or key == "stream_interval":
            continue
        if key not in _SAMPLING and key not in _RENAMED:
            raise unsupported(f"`sampling_params.{key}` is not served at /generate.")
        settings[_RENAMED.get(key, key)] = value
        if key in _GRAMMARS:
            settings["structured_outputs"] = {_GRAMMARS[key]: value}
    return settings | {"include_stop_str_in_output": True} if settings.get("no_stop_trim") else settings


def _ending(choice: Json) -> Json:
    ids = choice["token_ids"]
    if choice["finish_reason"] == "length":
        return {"type": "length", "length": len(ids)}
    named = (choice.get(key) for key in ("matched_stop", "stop_reason"))  # vLLM does not name its end token.
    return {"type": "stop", "matched": next((each for each in (*named, *ids[-1:]) if each is not None), None)}
