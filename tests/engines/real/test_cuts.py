"""A reply that is cut at any token is read as the uncut one is."""

import itertools
import json
import subprocess
from types import SimpleNamespace

import pytest

from rollbook.engines.resume import sglang_parsers
from rollbook.engines.servers import named_templates
from rollbook.engines.servers.engine_http import Answer
from rollbook.wire.engine_answer import Generation
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines.real.servers import HOME, MODEL, environment
from tests.engines.real.support import MARKS, ask, called, real
from tests.engines.real_aborts import CALL, TOOLS, repeating

pytestmark = MARKS


@pytest.fixture(scope="module")
def sglangs():
    command = [HOME / "python/bin/python", "-P", __file__.replace("test_cuts", "sglangs_own")]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=environment("sglang"), **pipes) as child:

        def question(*asked):
            print(json.dumps(asked), file=child.stdin, flush=True)
            return json.loads(child.stdout.readline())

        yield question


def test_the_listed_stop_strings_are_its_templates(sglangs):
    assert {name: sglangs("stops", name) for name in named_templates.STOPS} == named_templates.STOPS


@pytest.mark.parametrize("name", sglang_parsers.THOUGHTS)
async def test_each_allowed_parser_reads_a_reply_as_its_chat_endpoint_does(sglangs, name):
    opener, closer, call = sglangs("marks", name)
    bits = "", opener, closer, call or "<b>", "\n", "Hm"

    async def exchange(path, body, root):
        if path == b"/detokenize":
            return Answer(200, {}, dumps({"text": opener if opened else closer}))
        thought, rest = sglangs("parts", name, loads(body)["text"])
        return Answer(200, {}, dumps({"reasoning_text": thought, "text": rest}))

    server = SimpleNamespace(exchange=exchange)
    for opened, fills, *said in itertools.product([True, False], [True, False], bits, bits, bits):
        options, text = {"force_nonempty_content": fills}, "".join(said)
        whole = [each or "" for each in sglangs("parts", name, text, opened, options)]
        for begun in {text[: at + more] for at in itertools.accumulate(map(len, said)) for more in (0, 3)}:
            thought, content = sglangs("parts", name, begun, opened, options)
            made = Generation(
                {"choices": [{"message": {"reasoning": thought, "content": content}}]}, b"1,", [], []
            )
            parse = await sglang_parsers.parser(
                server, {"reasoning_parser": name}, {"chat_template_kwargs": options}, made, begun
            )
            parsed = parse and await parse(server, SimpleNamespace(text=text))
            assert parsed and [parsed.reasoning, parsed.content] == whole, (opened, fills, begun, text)


def variant(folder, *, base):
    """Its template opens a thought. A `base` model does not end at the end of a turn."""
    folder.mkdir()
    (folder / "model.safetensors").symlink_to(MODEL / "model.safetensors")
    files = {path.name: json.loads(path.read_text()) for path in MODEL.glob("*.json")}
    files["tokenizer_config.json"]["chat_template"] += "{% if add_generation_prompt %}<think>{% endif %}"
    if base:
        files["tokenizer_config.json"]["eos_token"] = "<|endoftext|>"
        files["generation_config.json"]["eos_token_id"] = files["config.json"]["eos_token_id"] = 0
    for name, value in files.items():
        (folder / name).write_text(json.dumps(value))
    return folder


def told(made):
    [choice] = made.completion["choices"]
    message = choice["message"]
    thought = message.get("reasoning_content") or message.get("reasoning") or ""
    return (
        made.token_ids,
        thought,
        message["content"] or "",
        called(made),
        choice["finish_reason"],
        made.restarts,
    )


@pytest.mark.parametrize(
    "name, options",
    [
        ("sglang", ["--reasoning-parser=qwen3"]),
        ("sglang", ["--chat-template=chatml"]),
        ("vllm", ["--reasoning-parser=olmo3", "--enable-scale-out", "--enable-prompt-token-ids"]),
    ],
    ids=["thoughts", "named", "vllm"],
)
async def test_a_greedy_reply_that_is_cut_at_any_token_equals_the_uncut_one(tmp_path, name, options):
    folder = variant(tmp_path / "model", base="chatml" in options[0])
    with real(
        tmp_path, name, f"--{'tokenizer' if name == 'vllm' else 'model-path'}={folder}", *options
    ) as server:
        async with server.worker() as upstreams:
            cuts, generate = [], upstreams.pool.generate

            async def cut(url, path, body, **how):
                """No abort can be aimed at a token, so a limit stands for one."""
                if not cuts:
                    return await generate(url, path, body, **how)
                answer = await generate(url, path, dumps(loads(body) | {"max_tokens": cuts.pop()}), **how)
                return answer._replace(body=answer.body.replace(b'reason":"length"', b'reason":"abort"'))

            upstreams.pool.generate = cut
            thinks = repeating("<think>Let me see.</think>It is so.")
            for fields in (
                repeating("<think>Let me see.</think>It is<filename> so."),
                thinks | {"chat_template_kwargs": {"force_nonempty_content": True}},
                repeating("<think>\n</think>It is so.") | {"stop": [" so"]},
                *[repeating(f"<think>Hm.</think>{CALL}") | {"tools": TOOLS}] * (name == "vllm"),
            ):
                whole = told(await ask(upstreams, fields := fields | {"max_tokens": 50}))
                for at in range(1, len(whole[0])):
                    cuts.append(at)
                    assert told(await ask(upstreams, fields)) == whole, at
