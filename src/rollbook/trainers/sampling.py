"""Each trainer's sampling settings, by the names that a chat request gives them."""

from collections.abc import Mapping
from typing import Any

_RENAMED = {"max_new_tokens": "max_tokens", "min_new_tokens": "min_tokens", "sampling_seed": "seed"}
_OF_SLIMES_TEXT = ("skip_special_tokens", "spaces_between_special_tokens", "no_stop_trim")
"""They change no token. slime sets them for its own decoding, and an agent expects a chat reply."""


def of_slime(parameters: Mapping[str, Any]) -> dict[str, Any]:
    given = {name: value for name, value in parameters.items() if value is not None}
    return _renamed({name: value for name, value in given.items() if name not in _OF_SLIMES_TEXT})


def of_trl(args: Any) -> dict[str, Any]:
    """Without `use_vllm`, its `generation_kwargs` have the names that transformers uses."""
    regex = args.use_vllm and args.vllm_structured_outputs_regex
    return {
        "temperature": args.temperature,
        "top_p": args.top_p,
        "top_k": args.top_k or -1,
        "min_p": args.min_p or 0.0,
        "repetition_penalty": args.repetition_penalty,
        **({"max_tokens": args.max_completion_length} if args.max_completion_length else {}),
        **({"chat_template_kwargs": args.chat_template_kwargs} if args.chat_template_kwargs else {}),
        **_renamed(args.generation_kwargs or {}),
        **({"structured_outputs": {"regex": regex}} if regex else {}),
    }


def of_verl(
    parameters: Mapping[str, Any], rollout: Any, template: Mapping[str, Any] | None
) -> dict[str, Any]:
    """verl's servers apply the settings in `rollout` to no HTTP request."""
    return {
        **{name: value for name, value in parameters.items() if name != "logprobs"},
        "max_tokens": rollout.response_length,
        **({"ignore_eos": True} if rollout.ignore_eos else {}),
        **({"chat_template_kwargs": dict(template)} if template else {}),
    }


def _renamed(settings: Mapping[str, Any]) -> dict[str, Any]:
    return {_RENAMED.get(name, name): value for name, value in settings.items()}
