"""Which of a request's fields are known to mean the same when its reply is made in pieces.

A worker aborts a reply to save it only if all of them are. The lists follow vLLM 0.36 and SGLang 1.0.1.
"""

from typing import Any

import msgspec

from rollbook.engines.forms.partial import WITH_MEMORY
from rollbook.wire.parsing.fields import Json


class _WorkedWith(msgspec.Struct):
    """The worker makes up for these. An engine also takes `"3"` for 3, or 0 for false."""

    max_tokens: int | None = None
    max_completion_tokens: int | None = None
    min_tokens: int | None = None
    seed: int | None = None
    top_logprobs: int | None = None
    logprobs: int | bool | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None
    repetition_penalty: float | None = None
    logit_bias: dict[str, float] | None = None
    stop: str | list[str] | None = None
    stop_token_ids: list[int] | None = None
    ignore_eos: bool | None = None
    include_stop_str_in_output: bool | None = None
    no_stop_trim: bool | None = None
    skip_special_tokens: bool | None = None
    spaces_between_special_tokens: bool | None = None
    separate_reasoning: bool | None = None
    continue_final_message: bool | None = None
    return_tokens_as_token_ids: bool | None = None
    chat_template_kwargs: dict[str, Any] | None = None


_KNOWN = {
    *_WorkedWith.__struct_fields__,
    # They are looked at for a grammar.
    *("tools", "tool_choice", "parallel_tool_calls", "response_format", "structured_outputs"),
    # They treat every token alike.
    *("temperature", "top_p", "top_k", "min_p", "allowed_token_ids", "model", "lora_path"),
    # They only shape the prompt.
    *("messages", "prompt", "input_ids", "documents", "chat_template", "add_generation_prompt"),
    *("add_special_tokens", "reasoning_effort", "reasoning", "thinking", "enable_thinking", "verbosity"),
    # Every piece is asked for these.
    *("n", "return_token_ids", "return_weight_versions", "return_routed_experts", "include_reasoning"),
    # They name or steer a request, or are OpenAI's and have no effect.
    *("user", "metadata", "store", "safety_identifier", "service_tier", "priority", "rid", "request_id"),
    *("session_id", "cache_salt", "extra_key", "prompt_cache_key", "prompt_cache_retention", "prediction"),
    *("modalities", "stream", "stream_options", "stream_reasoning", "stub"),
}


def are_well_typed(request: Json) -> bool:
    try:
        msgspec.convert(request, _WorkedWith)
    except (msgspec.ValidationError, OverflowError):
        return False
    return True


def are_all_known(request: Json) -> bool:
    given = {key for key, value in request.items() if value or (value is not None and key not in WITH_MEMORY)}
    return given <= _KNOWN
