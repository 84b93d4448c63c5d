"""A request as SGLang's own route takes it. No other streams its ids in coarse chunks, or names its weights.

This does what `serving_completions.py` does in SGLang 1.0.1.
"""

import json
from typing import Any

from rollbook.wire.parsing.fields import Json

PATH = b"/generate"

_THE_MODELS = {"temperature": 1.0, "top_p": 1.0, "top_k": -1, "min_p": 0.0}
"""The chat endpoint takes these from the model instead, and no route shows what it finds there."""
_SAMPLING = _THE_MODELS | {
    "presence_penalty": 0.0,
    "frequency_penalty": 0.0,
    "repetition_penalty": 1.0,
    "no_stop_trim": False,
    "ignore_eos": False,
    "skip_special_tokens": True,
    **dict.fromkeys(("stop", "stop_token_ids", "logit_bias", "custom_params")),
}
_AS_THEY_ARE = (
    *("lora_path", "priority", "session_id", "extra_key", "cache_salt", "routed_dp_rank"),
    *("disagg_prefill_dp_rank", "bootstrap_host", "bootstrap_port", "bootstrap_room"),
)
_OF_A_WHOLE_REPLY = ("regex", "json_schema", "ebnf", "stop_regex", "watermark")
_AS_THEY_ARE_IF_WHOLE = (
    *("custom_logit_processor", "return_routed_experts", "routed_experts_start_len", "stub"),
)
_TEXT_LIMIT = 16


def samples_as_chat_does(request: Json, options: Json) -> bool:
    """At a server with these `options`, given that the model has no `repetition_penalty`."""
    return (
        options.get("sampling_defaults") != "model"
        or request.get("temperature") == 0
        or all(key in request for key in _THE_MODELS)
    )


def streaming(request: Json, prompt: list[int], options: Json, chunk_tokens: int, *, chat: bool) -> Json:
    """The `request` has no grammar, no images and no null."""
    body = _converted(request, prompt, options, chat=chat)
    body["sampling_params"]["stream_interval"] = chunk_tokens
    return body | {"stream": True}


def whole(request: Json, options: Json) -> Json:
    """A text completion of token ids, which has no null."""
    body = _converted({"max_tokens": _TEXT_LIMIT} | request, request["prompt"], options, chat=False)
    sampling = body["sampling_params"]
    sampling |= {key: request[key] for key in _OF_A_WHOLE_REPLY if key in request}
    match request.get("response_format"):
        case {"type": "json_schema", "json_schema": {"schema": schema}}:
            sampling["json_schema"] = schema if isinstance(schema, str) else json.dumps(schema)
        case {"type": "json_object"}:
            sampling["json_schema"] = '{"type": "object"}'
        case {"type": "structural_tag"} as tag:
            sampling["structural_tag"] = json.dumps(tag)
    return body | {key: request[key] for key in _AS_THEY_ARE_IF_WHOLE if key in request}


def _converted(request: Json, prompt: Any, options: Json, *, chat: bool) -> Json:
    sampling = {key: request.get(key, default) for key, default in _SAMPLING.items()} | {
        "max_new_tokens": request.get("max_tokens"),
        "min_new_tokens": request.get("min_tokens", 0),
        "sampling_seed": request.get("seed"),
    }
    match request:
        case {"chat_template_kwargs": {"spaces_between_special_tokens": spaces}} if chat:
            sampling["spaces_between_special_tokens"] = spaces
    body = {key: request[key] for key in _AS_THEY_ARE if key in request}
    model = str(request.get("model", ""))
    if adapter := model.removeprefix(options.get("served_model_name") or "").partition(":")[2].strip():
        body["lora_path"] = adapter
    return body | {
        "sampling_params": sampling,
        "return_logprob": True,
        "return_text_in_logprobs": True,
        "top_logprobs_num": int(request.get("top_logprobs" if chat else "logprobs", 0)),
        "input_ids": prompt,
    }
