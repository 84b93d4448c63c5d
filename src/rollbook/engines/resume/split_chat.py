"""vLLM's chat endpoint in two halves, which it offers if it was started with `--enable-scale-out`.

The first works out a request's settings, and the second generates from ids. Unlike the text endpoint, these
take images, and a grammar that waits for the end of a thought. Each answer is None if the server gives none.
"""

from msgspec import Raw

from rollbook.engines.forms.partial import ends_within, may_be_json
from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.wire.origins import has_media, is_medium
from rollbook.wire.parsing.fields import Json, mapping

GENERATE = b"/inference/v1/generate"
_MEDIA = ("image_url", "audio_url", "video_url")
_UNLISTED_LIMIT = 16
"""The first half leaves out a setting that has its default, and the second takes no limit to mean none."""
_OF_THE_MESSAGES = ("continue_final_message", "add_generation_prompt")


async def settled(server: Server, request: Json, prompt: list[int]) -> Json | None:
    """The first half's answer to the chat completion `request` with another prompt.

    vLLM 0.36 ignores that prompt unless it was started with `--enable-prompt-token-ids`.
    """
    body = {key: value for key, value in request.items() if key not in _OF_THE_MESSAGES}
    body |= {"messages": questions.GREETING, "kv_transfer_params": {"prompt_token_ids": prompt}}
    match await questions.look_up(server, questions.RENDER, body):
        case {"sampling_params": dict()} as found:
            return dict(found)
    return None


async def settled_text(server: Server, request: Json, prompt: list[int]) -> Json | None:
    """As `settled`, for a text completion."""
    match await questions.look_up(server, b"/completions/render", request | {"prompt": prompt}):
        case [{"sampling_params": dict()} as found]:
            return dict(found)
    return None


def for_generate(body: Json, prompt: list[int] | Raw) -> Json:
    """What the second half takes for a `settled` body."""
    body = {key: value for key, value in body.items() if key not in ("request_id", "cache_salt")}
    body["sampling_params"] = {"max_tokens": _UNLISTED_LIMIT} | body["sampling_params"]
    if body.get("token_ids") != prompt and not body.get("reasoning_ended"):
        body["reasoning_ended"] = None  # The engine then looks in the prompt itself.
    return body | {"token_ids": prompt, "return_token_ids": True, "output_mode": "text"}


def grammar_of(body: Json) -> Json:
    """Empty if a `settled` body has none."""
    return mapping(body["sampling_params"], "structured_outputs")


def grammar_is_at_rest(body: Json, text: str) -> bool:
    """Whether the grammar in a body for `GENERATE`, if any, is as it began once the reply has said `text`."""
    if not (grammar := grammar_of(body)):
        return True  # Many tool parsers make none of a `strict` tool.
    match questions.parsed(200, str(grammar.get("structural_tag")).encode()):
        case {"format": {"type": "triggered_tags", "triggers": list(triggers), "at_least_one": False} as tag}:
            marks = [*map(str, triggers), *map(str, tag.get("excludes") or ())]
            return not any(str(each) in text for each in triggers) and not ends_within(text, marks)
    return body.get("reasoning_ended") is False and not may_be_json(text)


def media_of(request: Json) -> list[Json] | None:
    """As `GENERATE` takes them."""
    if request.get("mm_processor_kwargs") or request.get("media_io_kwargs"):
        return None
    parts = [part for each in filter(has_media, request["messages"]) for part in each["content"]]
    media = [*filter(is_medium, parts)]
    if any(part.get("type") not in _MEDIA for part in media):
        return None
    return [
        {"type": part["type"], "url": mapping(part, part["type"]).get("url"), "uuid": part.get("uuid")}
        for part in media
    ]


async def with_media(server: Server, request: Json, ids: list[int]) -> Json | None:
    """What `GENERATE` takes for `request`, with these unexpanded `ids` for its prompt."""
    if not (media := media_of(request)) or not (body := await settled(server, request, ids)):
        return None
    return for_generate(body, ids) | {"content_parts": media}


async def unexpanded(server: Server, request: Json) -> list[int] | None:
    """The prompt with one placeholder for each medium, which `GENERATE` expands."""
    forms = await both_forms(server, request)
    return forms[0] if forms else None


async def both_forms(server: Server, request: Json) -> tuple[list[int], bytes] | None:
    """The `unexpanded` prompt, and the expanded one as in a `Generation`.

    Rendering it in full would bring every image's tensors through this worker.
    """
    short = {"max_tokens": 1, "max_completion_tokens": None, "min_tokens": 0, "return_prompt_text": True}
    if not (made := await questions.generated(server, request | short)):
        return None
    body = {"model": request.get("model"), "prompt": made.completion.get("prompt_text")}
    body["add_special_tokens"] = bool(request.get("add_special_tokens"))
    match await questions.look_up(server, b"/tokenize", body, root=True):
        case {"tokens": list(ids)}:
            return ids, made.prompt
    return None
