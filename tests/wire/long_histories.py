"""An agent's requests in each dialect, as its history grows by one tool round at a time."""

import json
import random

from rollbook.wire import marks
from tests.wire.samples import assistant, call, result, user

WORDS = ["def", "return", "self.value", "→", '"quoted"', "\n    ", "for", "index", "=", "(None)"]
CACHED = {"cache_control": {"type": "ephemeral"}}


def text(rng, size):
    return " ".join(rng.choices(WORDS, k=size // 6))


def rounds(seed, count, size):
    """What the model said, and the id, input and result of each of its calls, in the order of the results."""
    rng = random.Random(seed)
    for number in range(count):
        calls = [call(f"call_{number:06}{n}") for n in range(rng.choice([1, 1, 3]))]
        marks.add({"id": f"msg_{rng.getrandbits(128):032x}", "choices": [{"message": assistant("", *calls)}]})
        made = [(each["id"], {"command": text(rng, 80)}, text(rng, size // len(calls))) for each in calls]
        yield text(rng, 200), made, rng.sample(made, len(made))


def tools(count):
    schema = {"type": "object", "properties": {name: {"description": name * 50} for name in "abcdef"}}
    return [(f"run{n}", text(random.Random(n), 2000), schema) for n in range(count)]


def chat(history, offered):
    messages = [{"role": "system", "content": "Work."}, user("Go.")]
    for said, made, results in history:
        messages.append(assistant(said, *(call(id, "run0", json.dumps(given)) for id, given, _ in made)))
        messages += (result(id, output) for id, _, output in results)
    listed = [{"function": {"name": n, "description": d, "parameters": s}} for n, d, s in offered]
    return {"messages": messages, "tools": listed}


def messages(history, offered):
    turns = [user("Go.")]
    for said, made, results in history:
        used = [{"type": "tool_use", "id": id, "name": "run0", "input": given} for id, given, _ in made]
        heard = [{"type": "tool_result", "tool_use_id": id, "content": output} for id, _, output in results]
        turns += assistant([{"type": "text", "text": said}, *used]), user(heard)
    for turn in turns[2::2][-2:]:
        turn["content"][-1] |= CACHED
    billing = {"type": "text", "text": f"x-anthropic-billing-header: cch={len(history)};"}
    listed = [{"name": n, "description": d, "input_schema": s} for n, d, s in offered]
    return {"system": [billing, {"type": "text", "text": "Work."}], "messages": turns, "tools": listed}


def responses(history, offered):
    items = [user("Go.")]
    for said, made, results in history:
        items.append(assistant([{"type": "output_text", "text": said}]))
        items += (
            {"type": "function_call", "call_id": id, "name": "run0", "arguments": json.dumps(given)}
            for id, given, _ in made
        )
        items += ({"type": "function_call_output", "call_id": id, "output": out} for id, _, out in results)
    listed = [{"type": "function", "name": n, "description": d, "parameters": s} for n, d, s in offered]
    return {"instructions": "Work.", "input": items, "tools": listed}
