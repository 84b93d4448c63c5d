"""The routes by which a vLLM gives sampling masks, for the model of the heavy kinds."""

import random
from functools import cache
from itertools import accumulate

from rig.agents import BUSY_MARK

REPLY_TOKENS = 500
"""Of a chat. In token-in mode a reply is the usual text, of about 400."""
_SETTINGS = b'"sampling_params":{"top_k":50,"top_p":0.95,"max_tokens":4096,"logprobs":0}}'
_OTHERS = [b"%d," % each for each in random.Random(3).sample(range(60_000, 150_000), 999)]


@cache
def _mask(token):
    """13 ids on average, as a real model's had. `token` is followed by a comma, and so is the result."""
    first = int(token[:-1]) % 970
    others = _OTHERS[first : first + first % 25]
    return b"[%b]," % b"".join([*others[::2], token, *others[1::2]])[:-1]


def _list_of(body, key):
    start = body.index(b"[", body.index(key)) + 1
    return body[start : body.index(b"]", start)]


class Masked:
    def __init__(self, model, ids, entries):
        self._model, masks = model, [*map(_mask, ids)]
        self._ends, self._masks = [0, *accumulate(map(len, masks))], memoryview(b"".join(masks))
        self._entries = cache(lambda count: b",".join(entries[:count]))

    def rendering(self, path, size, body):
        """Of a chat, `body` is only the start."""
        opening = b'{%b"token_ids":[' % (BUSY_MARK * (BUSY_MARK in body[:2048]))
        if b"/chat/" in path:
            return [opening, self._model.ids(0, size // 4 + 1), b"]," + _SETTINGS]
        return [b"[" + opening, _list_of(body, b'"prompt":'), b"],%b]" % _SETTINGS]

    def generation(self, body, stamp):
        model, prompt = self._model, _list_of(body, b'"token_ids":')
        asked, settings = prompt.count(b",") + 1, body[:2048] + body[-2048:]
        if b'"output_mode":"text"' in settings:
            reply, said = (
                model.reply_ids(stamp),
                b'"text":"%b%b","finish_reason":"stop"' % (stamp, model.said),
            )
            masks = b"".join([_mask(each + b",") for each in reply.split(b",")])[:-1]
            made = reply.count(b",") + 1
        else:
            made, said = REPLY_TOKENS, model.message(stamp) + b'"finish_reason":"tool_calls"'
            reply = model.ids(asked, asked + made)
            masks = self._masks[self._ends[asked] : self._ends[asked + made] - 1]
        usage = b'"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d' % (asked, made, asked + made)
        echo = [b"[", prompt, b"]"] if b'"return_token_ids":true' in settings else [b"null"]
        return [
            b'{"request_id":"c","created":1,"model":"stub","choices":[{"index":0,%b,' % said,
            *(b'"logprobs":{"content":[', self._entries(made), b']},"token_ids":[', reply),
            *(b'],"sampling_mask":[', masks, b']}],"usage":{%b},"prompt_token_ids":' % usage, *echo, b"}"),
        ]
