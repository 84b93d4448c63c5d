"""Aborts on a real vLLM. A greedy reply that is aborted again and again must equal one that is left alone.

    VLLM_SERVER_DEV_MODE=1 vllm serve HuggingFaceTB/SmolLM2-135M-Instruct --served-model-name m \\
        --dtype float32 --enable-auto-tool-choice --tool-call-parser hermes --enable-scale-out
    # Add `--reasoning-parser olmo3` to have thoughts parsed. It needs no special tokens.
    # Set IMAGES=1 for a model that takes them, such as HuggingFaceTB/SmolVLM-256M-Instruct.
    python -m tests.engines.real_aborts http://127.0.0.1:8000 [options of `rollbook up`]
"""

import itertools
import os
import sys
import tempfile
import time
from pathlib import Path

from tests.engines.support import samples
from tests.support.cluster import running_cluster
from tests.support.http import Exchange, bearer, fetch
from tests.support.scene import Scene

TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {"type": "object"}}}]
CALL = 'Here it is.\n<tool_call>\n{"name": "run", "arguments": {"command": "ls -l /srv/build"}}\n</tool_call>'
THOUGHT = "<think>Let me look at the files first.</think>"
SHORT_CALL = '<tool_call>\n{"name": "run", "arguments": {}}\n</tool_call>'
STRICT = {"type": "function", "function": TOOLS[0]["function"] | {"strict": True}}
RED = "iVBORw0KGgoAAAANSUhEUgAAAAgAAAAICAIAAABLbSncAAAAEklEQVR4nGP8z4AdMOEQH6QSAM1BAQ/oQeJvAAAAAElFTkSuQmCC"
PARTS = [
    {"type": "image_url", "image_url": {"url": f"data:image/png;base64,{RED}"}},
    {"type": "text", "text": "Describe this in detail."},
]
PICTURE = {"messages": [{"role": "user", "content": PARTS}], "max_tokens": 60, "logprobs": True}


def repeating(answer):
    turns = [{"role": "user", "content": "Again."}, {"role": "assistant", "content": answer}]
    return {"messages": [*turns * 4, turns[0]], "max_tokens": 80}


def cases(engine):
    story = {"messages": [{"role": "user", "content": "Tell a story about a fox."}]}
    started = {"messages": [*story["messages"], {"role": "assistant", "content": "The"}], "max_tokens": 40}
    ids = fetch("POST", f"{engine}/tokenize", story).ok()["tokens"]
    chat, counting = "v1/chat/completions", repeating("one two three four five six seven eight nine ten")
    return {
        "limit": (chat, story | {"max_tokens": 60, "logprobs": True, "top_logprobs": 2}),
        "no limit": (chat, counting | {"max_tokens": None}),
        "stop": (chat, counting | {"stop": ["three four five six seven ei"]}),
        "split characters": (chat, repeating("🦊🦉🐙 狐狸和猫头鹰 🦊🦉🐙")),
        "split stop": (chat, repeating("🦊🦉🐙 狐狸和猫头鹰 🦊🦉🐙") | {"stop": ["头鹰 🦊"]}),
        "tool call": (chat, repeating(CALL) | {"tools": TOOLS}),
        "two calls": (chat, repeating(SHORT_CALL + CALL[11:] * 2) | {"tools": TOOLS, "max_tokens": 120}),
        "thought": (chat, repeating(THOUGHT + "It is a fox, as you can see.")),
        "thought and call": (chat, repeating(THOUGHT + CALL) | {"tools": TOOLS}),
        "prefill": (chat, started | {"continue_final_message": True, "add_generation_prompt": False}),
        "frequency": (chat, story | {"max_tokens": 60, "frequency_penalty": 0.7, "logit_bias": {"260": -1}}),
        "presence": (chat, story | {"max_tokens": 60, "presence_penalty": 1.5, "frequency_penalty": 0.2}),
        "strict tool": (chat, story | {"max_tokens": 60, "tools": [STRICT]}),
        "waiting grammar": (chat, story | {"max_tokens": 60, "response_format": {"type": "json_object"}}),
        **({"image": (chat, PICTURE)} if os.environ.get("IMAGES") else {}),
        "ids": ("v1/completions", {"prompt": ids, "max_tokens": 60, "logprobs": 1}),
        "generate": (
            "generate",
            {"input_ids": ids, "sampling_params": {"temperature": 0, "max_new_tokens": 60}},
        ),
    }


def said(answer):
    choice = answer["choices"][0] if "choices" in answer else answer | answer["meta_info"]
    message = choice.get("message") or {}
    calls = [call["function"] for call in message.get("tool_calls") or ()]
    usage = [answer.get("usage", choice)[key] for key in ("prompt_tokens", "completion_tokens")]
    text = message.get("content", choice.get("text"))
    return message.get("reasoning"), text, calls, choice["finish_reason"], usage


def main(engine, *options):
    versions, wrong = itertools.count(), 0
    with (
        tempfile.TemporaryDirectory() as directory,
        running_cluster(
            Path(directory, "run"), hosts=1, upstreams=[f"{engine}/v1"], options=options
        ) as cluster,
    ):

        def run(route, fields, every_s, updates):
            agent, began = Scene(cluster, None).agent(), time.monotonic()
            body = {"model": "m"} | ({} if route == "generate" else {"temperature": 0}) | fields
            url = f"{cluster.workers[0]}/r/{agent.rollout}/{route}"
            exchange, before = Exchange("POST", url, body, bearer(cluster.token)), generated()
            for _ in range(updates):
                while not exchange.has_bytes(0.01) and generated() == before:
                    pass
                if exchange.has_bytes(every_s):
                    break
                fetch("POST", f"{engine}/pause?mode=abort").ok()
                cluster.post("/v1/weights", version=str(next(versions))).ok()
                before = generated()
                fetch("POST", f"{engine}/resume").ok()
            answer = exchange.answer().ok()
            took = time.monotonic() - began
            agent.wait_for_fates("delivered")
            [row] = agent.rows("?include=tokens").values()
            return said(answer), row, samples(agent)[0].spans[0]["restarts"], took

        def generated():
            lines = fetch("GET", f"{engine}/metrics").body.decode().splitlines()
            return sum(
                float(line.split()[-1]) for line in lines if line.startswith("vllm:generation_tokens_total")
            )

        for name, (route, fields) in cases(engine).items():
            whole, expected, _, took = run(route, fields, 0, 0)
            before = generated()
            again, row, restarts, _ = run(route, fields, took / 12, 8)
            same = (again, row["token_ids"]) == (whole, expected["token_ids"])
            drift = max(abs(a - b) for a, b in zip(row["logprobs"], expected["logprobs"], strict=False))
            wrong += not same
            print(
                f"{name}: {'same' if same else f'DIFFERS from {whole}'}, logprobs within {drift:.0e},",
                end=" ",
            )
            print(f"{restarts} restarts, {generated() - before:.0f} tokens made for {len(row['token_ids'])},")
            print(
                f"    versions end at {[span['end'] for span in row['weight_versions']]}: {again}"[:250],
                flush=True,
            )
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main(*sys.argv[1:])
