"""A worker's CPU time for what only some agents or clusters use, on a short and a long history.

uv run python journal/experiments/habits.py
"""

import argparse
import time
from collections.abc import Callable
from functools import partial

from rollbook.engines.forms.engine_tokens import Conversation
from rollbook.engines.forms.pins import Pins
from rollbook.engines.rendering.control_tokens import ControlTokens
from rollbook.engines.rendering.loading import load_format
from rollbook.engines.workarounds.system_messages import Shape
from rollbook.engines.workarounds.template_limits import _rewritten
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.dialect import Dialect
from rollbook.wire.dialects.item_references import item_id
from rollbook.wire.dialects.responses import Responses
from rollbook.wire.origins import origin
from rollbook.wire.parsing.jsontext import dumps

LINE = "if (a < b) { return items[i] << 2; }\n"
SIZES = {"4 KB": (2, 27), "256 KB": (64, 54), "4 MB": (500, 110)}
"""Turns, and lines in each message."""


def microseconds(work: Callable[[], object]) -> float:
    """The best of five."""
    times = []
    for _ in range(5):
        began, count = time.process_time(), 0
        while (took := time.process_time() - began) < 0.02 or not count:
            work()
            count += 1
        times.append(1e6 * took / count)
    return min(times)


def read(kind: type[Dialect], text: bytes, completions: dict[str, bytes]) -> None:
    dialect = kind(body := kind.read(text))
    dialect.completions = completions
    dialect.request(body)


def cases(turns: int, lines: int, tokenizer: str) -> dict[str, Callable[[], object]]:
    user, reply, system = (
        {"role": role, "content": LINE * lines} for role in ("user", "assistant", "system")
    )
    history = [*[user, reply] * turns, user]
    plain = dumps({"messages": history, "temperature": 0.2})
    prefilled = dumps({"messages": [*history, reply | {"content": "{"}], "continue_final_message": True})
    completions = {f"resp_{n}": dumps({"id": "", "choices": [{"message": reply}]}) for n in range(turns)}
    named = [each for call in completions for each in (user, {"id": item_id("msg", call)})]
    image = {"type": "image_url", "image_url": {"url": "A" * len(plain)}}
    spelled = dumps({"messages": [each | {"content": LINE * lines + "<|im_end|>"} for each in history]})
    format = load_format(tokenizer, None)
    controls = ControlTokens(format)

    def render(text: bytes, *, masking: bool) -> None:
        conversation = Conversation(text)
        if masking:
            controls.mask(conversation, whole=True)
        controls.unmasked(format.render(conversation), conversation)

    return {
        "Reading a chat request whole": partial(read, Chat, plain, {}),
        "The same with a prefill": partial(read, Chat, prefilled, {}),
        "Reading a Responses request": partial(read, Responses, dumps({"input": history}), {}),
        "The same with item references": partial(
            read, Responses, dumps({"input": [*named, user]}), completions
        ),
        "Pinning": partial(Pins("m", {"temperature": 1}).on_completion, plain),
        "Joining system messages": partial(
            _rewritten, dumps({"messages": [system, system, *history]}), {*Shape}
        ),
        "An image of that size, from its row": partial(
            origin, dumps({"messages": [user | {"content": [image]}]}), b"{}", b"", 0
        ),
        "Token-in: a whole prompt, unchecked": partial(render, plain, masking=False),
        "The same, with no control token spelled": partial(render, plain, masking=True),
        "The same, with one in every message": partial(render, spelled, masking=True),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokenizer", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    tokenizer = parser.parse_args().tokenizer
    columns = [cases(*size, tokenizer) for size in SIZES.values()]
    print(f"| Microseconds | {' | '.join(SIZES)} |")
    for name in columns[0]:
        print(
            f"| {name} | {' | '.join(f'{microseconds(each[name]):,.0f}' for each in columns)} |", flush=True
        )
