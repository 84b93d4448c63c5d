"""SGLang gives masks and ids of top logprobs in `meta_info`, which its text endpoint lacks.

So a text completion goes to `/generate`. Nothing is streamed: a chunk would have all the masks so far in
release 1.0.1, and none in 1.0.2.
"""

import time
from contextlib import suppress

from rollbook.core.worker.kept import Kept
from rollbook.engines.forms import sglang_generate
from rollbook.engines.recording.detour import Ask, fields_of
from rollbook.engines.resume.continuation import CHAT
from rollbook.engines.resume.streams import SglangStream
from rollbook.wire import engine_kept
from rollbook.wire.engine_answer import Generation
from rollbook.wire.engine_failures import Failed, failure, unusable
from rollbook.wire.parsing.fields import Json, mapping
from rollbook.wire.parsing.jsontext import dumps, loads

_MASKS = dict.fromkeys(
    ("return_sampling_mask", "return_flat_raw_sampling_mask", "return_flat_raw_sampling_mask_b64"), True
)
_FLAT_TOP = {"return_flat_raw_output_top_logprobs": True, "return_flat_raw_top_logprobs_b64": True}
_MODE = "sampling_logprobs_mode"
"""Release 1.0.1 needs it to give the logprob of each token in a mask. Later ones refuse it."""
_NO_ROUTE = 403, 404, 405


class SglangDetour:
    may_stream = False

    def __init__(self, options: Json, *, masks: bool, top: int) -> None:
        """`options` are the server's. What it refuses is noted in them, for as long as they are kept."""
        self._options, self._masks, self._top = options, masks, top
        self._request: Json = {}
        self._chat, self._own_top = True, 0
        self._rerouted = self._named_mode = False
        self._meta: Json = {}

    async def request(self, ask: Ask, path: bytes, body: bytes) -> tuple[bytes, bytes]:
        request = self._request = {key: value for key, value in fields_of(body).items() if value is not None}
        self._chat, self._rerouted, self._named_mode, self._meta = path == CHAT, False, False, {}
        own = request.get("top_logprobs" if self._chat else "logprobs", 0)
        if type(own) is not int or own < 0 or request.get("return_sampling_mask"):
            self._masks, self._top = False, 0  # It is for the server to refuse, or for the agent to read.
        if not (self._masks or self._top):
            return path, body
        self._own_top, added = own, _MASKS.copy() if self._masks else {}
        self._named_mode = self._masks and _MODE not in self._options
        more: Json = {_MODE: "support"} if self._named_mode else {}
        if self._top:
            more["top_logprobs" if self._chat else "top_logprobs_num"] = max(own, self._top)
            added |= {} if own or request.get("return_meta_info") else _FLAT_TOP  # They replace the lists.
        if self._chat:
            return path, dumps(request | added | more | {"return_meta_info": True})
        self._rerouted = True
        return sglang_generate.PATH, dumps(sglang_generate.whole(request, self._options) | added | more)

    def asks_for_less(self, status: int, reason: str) -> bool:
        if self._named_mode and _MODE in reason:
            self._options[_MODE] = None
        elif self._masks and "return_sampling_mask" in reason:  # It takes that only with some sampling.
            self._masks = False
        elif self._rerouted and status in _NO_ROUTE:
            self._masks, self._top = False, 0
        else:
            return False
        return True

    async def answer(self, ask: Ask, answer: bytes) -> tuple[bytes, bytes]:
        if not self._rerouted:
            return answer, b""
        prompt = dumps(self._request["prompt"]).translate(None, b"[] \n") + b","
        try:
            self._meta = meta = (whole := loads(answer))["meta_info"]
            envelope = _envelope(meta, self._request.get("model"))
        except (ValueError, LookupError, TypeError, RecursionError):
            raise unusable("it is not an answer of `/generate`") from None
        status, _, body = SglangStream(prompt, incremental=False).as_whole(whole, envelope)
        if status != 200:
            raise failure(status, body) if status >= 500 else Failed(f"answered {status}")
        return body, b""

    def completed(self, made: Generation) -> Generation:
        if not (self._masks or self._top):
            return made
        choice, meta = made.completion["choices"][0], self._meta
        if self._chat and isinstance(given := choice.get("meta_info"), dict):
            meta = given
            shown = {key: value for key, value in meta.items() if "sampling_" not in key}
            choice["meta_info"] = shown if self._request.get("return_meta_info") else None
        masks = engine_kept.sglangs_mask(meta, made.token_ids) if self._masks else None
        top = engine_kept.sglangs_top(meta, made.token_ids, self._top) if self._top else None
        if self._top > self._own_top and "output_top_logprobs_shape" not in meta:
            _list_only(self._own_top, choice)
        return made._replace(kept=Kept(masks, top)) if masks or top else made


def _envelope(meta: Json, model: object) -> Json:
    asked, made, cached = meta["prompt_tokens"], meta["completion_tokens"], meta.get("cached_tokens")
    usage = {"prompt_tokens": asked, "completion_tokens": made, "total_tokens": asked + made}
    return {
        "id": meta.get("id"),
        "object": "text_completion",
        "created": int(time.time()),
        "model": model,
        "usage": usage | {"prompt_tokens_details": {"cached_tokens": cached} if cached else None},
        "metadata": {"weight_version": meta.get("weight_version")},
    }


def _list_only(most: int, choice: Json) -> None:
    """The client gets as many top logprobs as it asked for."""
    logprobs = choice["logprobs"] = loads(dumps(mapping(choice, "logprobs")))
    with suppress(LookupError, TypeError, AttributeError):
        if "content" in logprobs:
            for entry in logprobs["content"]:
                del entry["top_logprobs"][most:]
        else:
            logprobs["top_logprobs"] = [dict([*top.items()][:most]) for top in logprobs["top_logprobs"]]
