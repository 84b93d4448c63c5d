"""What a model server can be asked about itself. Each answer is None if the server does not give one."""

import re
from contextlib import suppress
from typing import Any, Protocol

from rollbook.engines.servers.engine_http import Answer, Unfinished
from rollbook.wire.engine_answer import ASK_FOR, Generation, read_generation
from rollbook.wire.engine_failures import Aborted, Dropped, Failed, Paused, error_in, failure
from rollbook.wire.parsing.jsontext import dumps, loads

KNOWN_S = 60
"""How long an answer is relied on, since a server can be started again with other settings."""
GREETING = [{"role": "user", "content": "Say hello."}]
NO_THOUGHT = {"enable_thinking": False, "thinking": False}
GREEDY = {"temperature": 1, "top_k": 1}
"""A vLLM that gives sampling masks refuses a temperature of 0, and any request without a `top_k`."""
RENDER = b"/chat/completions/render"
NOT_IMPLEMENTED = 501
_SLACK_TOKENS = 32
"""SGLang keeps a few tokens of the context for itself, and refuses a request that would need them."""
_BEYOND_LONGEST_PROMPT = 6
"""A release that shows both its limits says exactly: its longest prompt leaves room for so many tokens."""
_LIMIT = re.compile(r"max_tokens=(\d+)")


class Server(Protocol):
    """A worker's is the pool's `Informant`, which bounds the wait and tells a missing route from a fault."""

    async def exchange(self, path: bytes, body: bytes | None, *, root: bool = False) -> Answer: ...


async def ask(server: Server, path: bytes, body: Any = None, *, root: bool = False) -> tuple[int, bytes]:
    """The status and body of a 200 or a refusal. Raises as a try at a generation does.

    It asks twice, since an idle connection may have just closed.
    """
    for _ in range(2):
        with suppress(Unfinished):
            status, _, answer = await server.exchange(path, None if body is None else dumps(body), root=root)
            if status >= 500 and status != NOT_IMPLEMENTED:
                raise failure(status, answer)
            return status, answer
    raise Dropped(f"did not finish its answer to {path.decode()}")


async def look_up(server: Server, path: bytes, body: Any = None, *, root: bool = False) -> Any:
    return parsed(*await ask(server, path, body, root=root))


def parsed(status: int, answer: bytes) -> Any:
    with suppress(ValueError, RecursionError):
        return loads(answer) if status == 200 else None
    return None


def find_listed_model(listing: Any, model: Any) -> dict[str, Any] | None:
    """The model's entry in the server's list. An adapter's has no length, so it gets the shortest model's."""
    match listing:
        case {"data": list(listed)}:
            listed_models = [listed_model for listed_model in listed if isinstance(listed_model, dict)]
            listed_models = [
                listed_model
                for listed_model in listed_models
                if isinstance(listed_model.get("max_model_len"), int)
            ]
            return min(
                listed_models,
                key=lambda listed_model: (listed_model.get("id") != model, listed_model["max_model_len"]),
                default=None,
            )
    return None


def is_vllm(listed_model: dict[str, Any] | None) -> bool:
    return bool(listed_model and listed_model.get("owned_by") == "vllm")


def room_for_reply(listed_model: dict[str, Any], used: int, sglangs_options: Any = None) -> int:
    """What a prompt of `used` tokens leaves of the model's context."""
    match sglangs_options:
        case {"max_req_len": int(), "max_req_input_len": int(longest_prompt)}:
            return longest_prompt + _BEYOND_LONGEST_PROMPT - used
    return int(listed_model["max_model_len"]) - used - (0 if is_vllm(listed_model) else _SLACK_TOKENS)


async def sampling_defaults(server: Server) -> Any:
    """SGLang's word for where its chat endpoint takes them from. It is `model` unless it was changed.

    vLLM gets `vllm`, and is not asked, since that route of its own crashes on some installations.
    """
    with suppress(Dropped, Failed):  # A gateway may list no models, and a fault shows in the next question.
        if is_vllm(find_listed_model(await look_up(server, b"/models"), None)):
            return "vllm"
    found = await look_up(server, b"/server_info", root=True)
    return found.get("sampling_defaults") if isinstance(found, dict) else None


async def text_of(server: Server, tokens: list[int], model: Any, skip_special: Any) -> str | None:
    """Only SGLang's route skips special tokens, which it does unless it is told not to."""
    asked = {"model": model, "skip_special_tokens": skip_special, "tokens": tokens}
    body = {key: value for key, value in asked.items() if value is not None}
    match await look_up(server, b"/detokenize", body, root=True):
        case {"prompt": str(text)} | {"text": str(text)}:
            return text
    return None


async def reply_limit(server: Server, model: Any, asked: int | None) -> int | None:
    """The most tokens that vLLM would generate for a short prompt, if the request's limit were `asked`."""
    body = {"model": model, "messages": GREETING, "max_tokens": asked}
    return await _named_limit(server, b"/chat/completions", body)


async def text_cap(server: Server, model: Any) -> int | None:
    """The most tokens that vLLM gives a text completion, whatever its limit."""
    listed_model = find_listed_model(await look_up(server, b"/models"), model)
    if not listed_model or not is_vllm(listed_model):
        return None
    body = {"model": model, "prompt": [0], "max_tokens": room_for_reply(listed_model, 1)}
    return await _named_limit(server, b"/completions", body)


async def _named_limit(server: Server, path: bytes, body: dict[str, Any]) -> int | None:
    """vLLM lists neither its default nor its cap, but names the limit when it refuses a `min_tokens`."""
    status, answer = await ask(server, path, body | {"min_tokens": 2**30})
    found = _LIMIT.search(error_in(answer)[1]) if status != 200 else None
    return int(found[1]) if found else None


async def generated(server: Server, body: dict[str, Any]) -> Generation | None:
    """The answer to a chat or text completion that is no call's. An abort of it is raised as a pause."""
    chat = "prompt" not in body
    if body.get("temperature") == 0 or "top_k" not in body:
        body = body | GREEDY
    status, answer = await ask(server, b"/chat/completions" if chat else b"/completions", body)
    try:
        return read_generation(answer, chat=chat) if status == 200 else None
    except Aborted:
        raise Paused("aborted a question") from None


async def is_special(server: Server, model: Any, token: int) -> bool:
    """Or may be. vLLM leaves special tokens out only of the text that it generates."""
    if not await text_of(server, [token], model, True):
        return True
    forced = {"prompt": [token], "max_tokens": 1, "temperature": 0, "logit_bias": {str(token): 100}}
    made = await generated(server, forced | ASK_FOR | {"logprobs": 0} | ({"model": model} if model else {}))
    return not (made and made.token_ids == [token] and made.completion["choices"][0].get("text"))


async def ends_on_sglang(server: Server, model: Any, token: int) -> bool | None:
    """Whether `token` ends a reply there. Some releases say `length` for an end token at the limit."""
    body = {"model": model or "default", "prompt": [token], "max_tokens": 2, "logit_bias": {str(token): 100}}
    made = await generated(server, body | ASK_FOR | {"logprobs": 0, "temperature": 0})
    if not made or made.token_ids[:1] != [token]:
        return None
    return len(made.token_ids) == 1 and made.completion["choices"][0]["finish_reason"] == "stop"


async def ends_a_reply(server: Server, model: Any, token: int) -> bool | None:
    """Whether `token` is vLLM's end-of-sequence token. It is made to generate that token and no other."""
    body = {"model": model, "messages": GREETING, "max_tokens": 1, "allowed_token_ids": [token], **ASK_FOR}
    if not (made := await generated(server, body)):
        return None
    choice = made.completion["choices"][0]
    if choice["finish_reason"] == "stop" and choice.get("stop_reason") is None:
        return made.token_ids[-1:] == [token]  # There is only one such token.
    return False if made.token_ids == [token] else None
