"""vLLM's route for ids, which alone has sampling masks and the ids of top logprobs, and the routes around it.

The stub works out a reply from its request, so a rendering carries the request along in a field of its own.
"""

from typing import Any

import msgspec

from rollbook.stub import kept
from rollbook.stub.logprobs import entries
from rollbook.stub.model import Request
from rollbook.stub.outline import Outline
from rollbook.stub.vocabulary import Sampled, Vocabulary

Json = dict[str, Any]
GENERATE = "/inference/v1/generate"
NO_PENALTIES = {"presence_penalty": 0.0, "frequency_penalty": 0.0, "repetition_penalty": 1.0}
_TEXT_LIMIT = 16
_IDS = b'{"token_ids":'


def given_prompt(request: Json) -> Any:
    return (request.get("kv_transfer_params") or {}).get("prompt_token_ids") or request.get("prompt")


def rendered(request: Json, of_messages: list[int] | None = None) -> Json:
    chat = "messages" in request
    sampling = {
        "max_tokens": request.get("max_completion_tokens")
        or request.get("max_tokens")
        or (None if chat else _TEXT_LIMIT),
        "logprobs": request.get("top_logprobs" if chat else "logprobs") or 0,
        "top_k": top_k if (top_k := request.get("top_k") or 0) > 0 else kept.TOP_K,
    }
    prompt = given_prompt(request)
    carried = {
        key: value for key, value in request.items() if not prompt or key not in ("messages", "prompt")
    }
    return {
        "token_ids": prompt or of_messages,
        "sampling_params": NO_PENALTIES | sampling,
        "stream": request.get("stream"),
        "stub_request": carried,
    }


def rendered_outline(body: bytes) -> list[bytes | memoryview] | None:
    """`rendered`, in pieces and with all of the prompt's ids, if the chat completion has an outline."""
    request = msgspec.json.decode(body, type=Json)
    if not (text := (request.get("stub") or {}).get("outline")) or given_prompt(request):
        return None
    rest = {key: value for key, value in rendered(request).items() if key != "token_ids"}
    return [_IDS, *Outline(text).ids_as_json(), b",", msgspec.json.encode(rest)[1:]]


def _without_outlined_ids(body: bytes) -> bytes:
    """The stub goes by the outline, and parsing the ids would be most of its work."""
    start = body.find(_IDS[1:] + b"[") + len(_IDS)
    end = body.find(b"]", start)
    short = body[:start] + b"0" + body[end:]
    return short if start >= len(_IDS) and b'"outline":"' in short else body


def as_completion(body: bytes) -> bytes:
    """A body for the route for ids. Raises `msgspec.DecodeError`."""
    fields = msgspec.json.decode(_without_outlined_ids(body), type=Json)
    carried, sampling = (
        msgspec.convert(fields.pop(key, {}), Json) for key in ("stub_request", "sampling_params")
    )
    prompt = {} if "messages" in carried else {"prompt": fields.get("token_ids")}
    asked = {"output_mode": "tokens"} | carried | sampling | fields | prompt
    top = {"logprobs": True, "top_logprobs": sampling.get("logprobs"), "return_weight_versions": True}
    return msgspec.json.encode(asked | top | {"max_completion_tokens": None})


def reshape(answer: Json, request: Request, sampled: Sampled) -> None:
    """Turns a chat or text completion into that route's answer."""
    [choice], tokens = answer["choices"], sampled.token_ids
    answer |= {
        "request_id": answer.pop("id"),
        "prompt_token_ids": choice.pop("prompt_token_ids", answer.get("prompt_token_ids")),
    }
    choice |= {
        "token_ids": tokens,
        "sampling_mask": kept.vllms_masks(tokens, request.top_k),
    }
    if request.output_mode == "text":
        choice["logprobs"] = _spelled(sampled.spellings(), sampled.logprobs)
    elif request.output_mode == "tokens":
        pairs = zip(tokens, sampled.logprobs, strict=True)
        choice["logprobs"] = {"content": [_by_id(*pair, request.top_logprobs or 0) for pair in pairs]}
        choice["finish_reason"] = choice["finish_reason"].replace("tool_calls", "stop")
        for key in "message", "text":
            choice.pop(key, None)


def _by_id(token: int, logprob: float, most: int) -> Json:
    """The sampled token is listed first, whatever its rank."""
    ranked = enumerate(kept.top_logprobs(token, logprob, most).items(), 1)
    listed = {id: {"token_id": id, "logprob": value, "rank": rank} for rank, (id, value) in ranked}
    own = listed.pop(token, {"token_id": token, "logprob": logprob, "rank": most + 1})
    return own | {"top_logprobs": [own, *listed.values()]}


def _spelled(pieces: list[bytes], logprobs: list[float]) -> Json:
    return {"content": msgspec.json.decode(b"[%b]" % entries(pieces, logprobs)[:-1])}


def derendered_logprobs(vocabulary: Vocabulary, choice: Json, *, chat: bool) -> Json | None:
    if not (listed := choice.get("logprobs")):
        return None
    names = [vocabulary.decode([token]) for token in choice["token_ids"]]
    values = [entry["logprob"] for entry in listed["content"]]
    if chat:
        return _spelled([name.encode() for name in names], values)
    return {"tokens": names, "token_logprobs": values}
