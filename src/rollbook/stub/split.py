"""vLLM's route for ids, which alone has sampling masks and the ids of top logprobs, and the routes around it.

The stub works out a reply from its request, so a rendering carries the request along in a field of its own.
"""

from typing import Any

import msgspec

from rollbook.stub import kept
from rollbook.stub.logprobs import entries
from rollbook.stub.model import Request
from rollbook.stub.vocabulary import Sampled, Vocabulary

Json = dict[str, Any]
GENERATE = "/inference/v1/generate"
NO_PENALTIES = {"presence_penalty": 0.0, "frequency_penalty": 0.0, "repetition_penalty": 1.0}
_TEXT_LIMIT = 16


def rendered(request: Json) -> Json:
    """A chat completion's `token_ids` only stand in for its prompt."""
    chat = "messages" in request
    sampling = {
        "max_tokens": request.get("max_completion_tokens")
        or request.get("max_tokens")
        or (None if chat else _TEXT_LIMIT),
        "logprobs": request.get("top_logprobs" if chat else "logprobs") or 0,
        "top_k": top_k if (top_k := request.get("top_k") or 0) > 0 else kept.TOP_K,
    }
    given = (request.get("kv_transfer_params") or {}).get("prompt_token_ids")
    prompt = given or request.get("prompt")
    carried = {
        key: value for key, value in request.items() if not prompt or key not in ("messages", "prompt")
    }
    return {
        "token_ids": prompt or [0],
        "sampling_params": NO_PENALTIES | sampling,
        "stream": request.get("stream"),
        "stub_request": carried,
    }


def as_completion(body: bytes) -> bytes:
    """A body for the route for ids. Raises `msgspec.DecodeError`."""
    fields = msgspec.json.decode(body, type=Json)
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
        "sampling_mask": [kept.sampling_mask(token, request.top_k) for token in tokens],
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
