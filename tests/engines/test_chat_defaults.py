"""Token-in mode asks the engine for what its chat endpoint would have asked."""

import asyncio
import json
import threading
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer
from transformers import AutoTokenizer

from rollbook.config import Engine
from rollbook.core.errors import ApiError
from rollbook.doctor.engine import tokens
from rollbook.engines.token_in import _EMPTY, TokenIn, _Sequence
from rollbook.engines.upstream import Rejected
from rollbook.wire import rows
from rollbook.wire.engine_answer import read_generation
from rollbook.wire.parsing.jsontext import dumps
from rollbook.wire.spellings import spellings
from tests.engines.formats import MEDIA, TOOLS, talk, variant  # noqa: F401
from tests.engines.support import SMOL, error
from tests.support.threaded import serving
from tests.wire.samples import answer, assistant, request, result, user

TEMPLATE = """\
{% for m in messages %}<|im_start|>{{ m.role }}
{{ m.content }}<|im_end|>
{% endfor %}<|im_start|>assistant
{% if enable_thinking is false %}Quick: {% endif %}"""
CONFIG = {"temperature": 0.6, "top_k": 20, "max_new_tokens": 70, "bos_token_id": 1}
CONTEXT = 500


@pytest.fixture(scope="module")
def tokenizer():
    tokenizer = AutoTokenizer.from_pretrained(SMOL)
    tokenizer.chat_template = TEMPLATE
    return tokenizer


class Served:
    def __init__(self, tokenizer, folder):
        self.tokenizer, self.folder, self.sent = tokenizer, folder, []
        self.owner, self.template, self.defaults, self.info = "vllm", TEMPLATE, {}, None
        self.renders, self.status, self.says, self.listing = True, 200, "Yes.", 200
        self.shows_tools, self.encode, self.asks = True, tokenizer.encode, "Sure?"
        tokenizer.save_pretrained(folder)
        self.config = folder / "generation_config.json"
        self.config.write_text(json.dumps(CONFIG))

    def prompt(self, body):
        shown = body.get("tools") if body.get("tool_choice") != "none" or self.shows_tools else None
        options = (
            {"tools": shown}
            | self.defaults
            | body.get("chat_template_kwargs", {})
            | {"chat_template": self.template}
        )
        return self.encode(self.tokenizer.apply_chat_template(body["messages"], tokenize=False, **options))

    async def handle(self, http):
        body = await http.json() if http.method == "POST" else None
        if self.status != 200:
            return error(self.status, "No.")()
        if http.path == "/v1/models" and self.listing != 200:
            return error(self.listing, "No.")()
        if http.path == "/v1/models":
            return web.json_response(
                {"data": [{"id": "m", "owned_by": self.owner, "max_model_len": CONTEXT}]}
            )
        if http.path == "/server_info" and self.info:
            return web.json_response(self.info)
        if http.path == "/tokenize" and self.renders and "prompt" in body:
            return web.json_response({"tokens": self.encode(body["prompt"])})
        if http.path == "/tokenize" and self.renders:
            return web.json_response({"tokens": self.prompt(body)})
        if not http.path.endswith("completions"):
            return error(404, "Not found.")()
        if "min_tokens" in body:
            return error(400, "min_tokens must be less than or equal to max_tokens=70, got more.")()
        self.sent.append(body)
        prompt, reply = (
            body.get("prompt") or self.prompt(body),
            self.tokenizer.encode(self.says + "<|im_end|>"),
        )
        return web.json_response(answer(assistant(self.says), prompt, reply, text=self.says))

    @asynccontextmanager
    async def running(self):
        app = web.Application()
        app.router.add_route("*", "/{path:.*}", self.handle)
        with serving(app) as root:
            yield f"{root}/v1", Engine(tokenizer=str(self.folder))

    async def talk(self, turns=1, **fields):
        """The prompts of a conversation as text, and the last span's sampling."""
        messages, basis = [user("Hi")], None
        async with self.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
            for _ in range(turns):
                chat = request(messages, **fields)
                made = await engine.generate("r", chat.for_engine, "c", basis)
                basis, row = chat.row(b"{}", made, basis)
                messages += assistant("Yes."), user(self.asks)
        self.sampling = json.loads(rows.delta_of(row).origin.sampling)
        return [self.tokenizer.decode(body["prompt"]) if "prompt" in body else None for body in self.sent]


@pytest.fixture
def server(tokenizer, tmp_path):
    return Served(tokenizer, tmp_path)


@pytest.mark.parametrize(
    "defaults, fields, quick",
    [
        ({}, {}, False),
        ({}, {"reasoning_effort": "none"}, True),
        ({}, {"reasoning_effort": "none", "chat_template_kwargs": {"enable_thinking": True}}, False),
        ({"enable_thinking": False}, {}, True),
        ({"enable_thinking": False}, {"reasoning_effort": "high"}, False),
    ],
)
async def test_thinking_is_switched_as_in_chat_on_every_turn(server, defaults, fields, quick):
    server.defaults = defaults
    assert [prompt.endswith("Quick: ") for prompt in await server.talk(2, **fields)] == [quick, quick]


async def test_a_server_that_renders_nothing_still_gets_the_requests_switches(server):
    server.renders = False
    assert (await server.talk(reasoning_effort="none"))[0].endswith("Quick: ")


async def test_a_prompt_starts_as_the_server_starts_it(server):
    server.template = "House rules.\n" + TEMPLATE
    first, second = await server.talk(2)
    assert first.startswith("House rules.") and second.startswith(first + "Yes.")


async def test_later_turns_are_written_as_the_server_writes_them(server):
    server.template = TEMPLATE.replace("{{ m.role }}", "{{ 'ipython' if m.role == 'tool' else m.role }}")
    messages, basis = [user("Hi")], None
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        for new in [result("a", "ok")], [user("Sure?")], []:
            chat = request(messages)
            basis, _ = chat.row(b"{}", await engine.generate("r", chat.for_engine, "c", basis), basis)
            assert server.sent[-1]["prompt"] == server.prompt({"messages": messages})
            messages += assistant("Yes."), *new


async def test_a_reply_that_opens_with_many_tokens_to_a_character_is_no_wrong_tokenizer(server):
    server.says = "\u12ed\u1205" * 60 + " Please run the tests again now."
    assert len(await server.talk()) == 1


async def test_a_server_that_opens_replies_in_another_way_is_refused_by_name(server):
    server.template = TEMPLATE + "Well, "
    with pytest.raises(ApiError, match="Well, ") as caught:
        await server.talk()
    assert (caught.value.code, server.sent) == ("wrong_template", [])


@pytest.mark.parametrize("renders, level", [(True, "ok"), (False, "fail")])
async def test_the_doctor_compares_the_two_modes(server, renders, level):
    server.renders, server.defaults = renders, {"enable_thinking": False}
    async with server.running() as (url, settings):
        assert (await tokens(url, settings, None)).level == level


@pytest.mark.parametrize(
    "owner, info, added",
    [
        ("sglang", {"sampling_defaults": "model"}, {"top_k": 20, "max_tokens": CONTEXT - 32 - 10}),
        ("sglang", None, {"top_k": 20, "max_tokens": CONTEXT - 32 - 10}),
        ("sglang", {"sampling_defaults": "openai"}, {"max_tokens": CONTEXT - 32 - 10}),
        ("vllm", None, {"max_tokens": 70}),
    ],
)
async def test_the_models_own_sampling_is_kept_and_shown(server, owner, info, added):
    server.owner, server.info = owner, info
    await server.talk(temperature=1, top_p=None, suffix="x")
    [sent], wanted = server.sent, {"temperature": 1, "stop_token_ids": [2]} | added
    assert len(sent["prompt"]) == 10 and server.sampling == wanted | {"suffix": "x"}
    assert wanted.items() <= sent.items() and not {"top_p", "suffix", "top_k"} - added.keys() & sent.keys()


async def test_sglang_is_refused_if_the_models_sampling_is_unknown(server):
    server.owner, server.info = "sglang", {"sampling_defaults": "model"}
    server.config.unlink()
    with pytest.raises(ApiError, match="generation_config"):
        await server.talk()


async def test_a_refused_key_is_passed_on(server):
    server.status = 401
    with pytest.raises(Rejected):
        await server.talk()


async def test_a_limit_of_zero_and_an_ignored_end_reach_the_engine(server):
    await server.talk(max_completion_tokens=0, max_tokens=5, ignore_eos=True)
    assert server.sent[0]["max_tokens"] == 0 and "stop_token_ids" not in server.sent[0]


@pytest.mark.parametrize(
    "fields",
    [
        {"tools": TOOLS, "tool_choice": "none"},
        {"tools": [TOOLS[0] | {"function": {"name": "run", "strict": True}}]},
        {"response_format": {"type": "json_object"}},
        {"thinking": {"type": "disabled"}},
        {"separate_reasoning": False},
        {"truncate_prompt_tokens": 5},
    ],
)
async def test_what_only_the_chat_endpoint_understands_goes_there(server, fields):
    assert await server.talk(**fields) == [None]


@pytest.mark.parametrize("remembered", [True, False], ids=["same worker", "from the ledger"])
async def test_a_long_prompt_goes_on_exactly_though_the_format_sees_only_its_end(server, remembered):
    messages, basis, chain, seen = [user("many words 123 " * 2000)], None, [], []

    async def ancestors(*_):
        assert not remembered
        return chain

    async with (
        server.running() as (url, settings),
        TokenIn([url], settings, lambda: None, ancestors) as engine,
    ):
        extend = engine._format.extend
        engine._format.extend = lambda prompt, *rest: seen.append(len(prompt)) or extend(prompt, *rest)
        for _ in range(3):
            chat = request(messages, max_tokens=9)
            made = await engine.generate("r", chat.for_engine, "c", basis)
            assert server.sent[-1]["prompt"] == server.prompt({"messages": messages})
            basis, row = chat.row(b"{}", made, basis)
            chain.append(row)
            messages += assistant("Yes."), user("Sure? " * 500)
            if not remembered:
                engine._recent.clear()
    assert len(seen) == 2 and all(100 < tokens < 1000 for tokens in seen)


@pytest.mark.parametrize("size", [2**20, 9 * 2**20])
@pytest.mark.parametrize("continues", [False, True])
async def test_text_that_cannot_fit_is_refused_before_it_is_tokenised_whole(server, size, continues):
    messages, basis, lengths = [user("Hi")], None, []
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        if continues:
            chat = request(messages)
            basis, _ = chat.row(b"{}", await engine.generate("r", chat.for_engine, "c"), None)
            messages.append(assistant("Yes."))
        encode = engine._format.encode
        engine._format.encode = lambda text: lengths.append(len(text)) or encode(text)
        chat = request([*messages, user("A line. " * (size // 8) + "<|im_end|>")])
        with pytest.raises(Rejected) as caught:
            await engine.generate("r", chat.for_engine, "d", basis)
    assert b"maximum context length is 500 tokens" in caught.value.body
    assert sum(lengths) <= 2**16 and len(server.sent) == continues


async def test_a_long_text_that_fits_is_served(server, monkeypatch):
    monkeypatch.setitem(globals(), "CONTEXT", 2**17)
    messages = [user(" characteristically" * 40_000)]
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        await engine.generate("r", request(messages).for_engine, "c")
    assert server.sent[0]["prompt"] == server.prompt({"messages": messages})


async def test_a_servers_template_that_numbers_its_turns_gets_the_right_numbers(server):
    server.template = TEMPLATE.replace(
        "{{ m.content }}", "{{ loop.index if m.role == 'user' }}{{ m.content }}"
    )
    *_, last = await server.talk(3)
    assert "3Sure?" in last and "5Sure?" in last


@pytest.mark.parametrize("status", [404, 500])
async def test_a_long_text_is_served_behind_a_gateway_that_lists_no_models(server, status):
    server.listing = status
    server.config.write_text("{}")
    chat = request([user(" characteristically" * 40_000)], max_tokens=9)
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        await engine.generate("r", chat.for_engine, "c")
    assert len(server.sent) == 1


async def test_one_rollouts_calls_do_not_all_go_before_anothers_at_the_tokenizer(server):
    order, go = [], threading.Event()
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        await engine.generate("warm", request([user("Hi")]).for_engine, "c")
        engine._format.check = lambda said: go.wait(20) and order.append(said.inputs(whole=True)[0].strip())
        names = ["greedy"] * 8 + ["other"]
        bodies = {name: request([user(name + " " * 2**15)]).for_engine for name in names}  # For a thread.
        calls = [asyncio.create_task(engine.generate(name, bodies[name], "c")) for name in names]
        await asyncio.sleep(0)
        go.set()
        await asyncio.wait_for(asyncio.gather(*calls), 60)
    assert order.index("other") == 1


async def test_a_long_prompt_that_fits_holds_up_no_other_rollout(server):
    began, go = threading.Event(), threading.Event()
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        encode = engine._format.encode_as_text
        engine._format.encode_as_text = lambda text: began.set() or (go.wait(20) and encode(text))
        long = request([user("A line. " * 30_000 + "<|im_end|>")]).for_engine
        slow = asyncio.create_task(engine.generate("long", long, "c"))
        try:
            assert await asyncio.to_thread(began.wait, 20)
            await asyncio.wait_for(engine.generate("other", request([user("Hi")]).for_engine, "c"), 2)
        finally:
            go.set()
            await slow


LEAD = "{% if tools %}Tools: {{ tools | length }}\n{% endif %}{% if mood %}Be {{ mood }}.\n{% endif %}"


@pytest.mark.parametrize("remembered", [True, False])
@pytest.mark.parametrize(
    "first, later, shows_tools, extends",
    [
        ({"tool_choice": "none"}, {}, False, False),
        ({"tool_choice": "none"}, {}, True, True),
        ({"chat_template_kwargs": {"mood": "slow"}}, {"chat_template_kwargs": {"mood": "fast"}}, True, False),
        ({"chat_template_kwargs": {"mood": "slow"}}, {}, True, False),
        ({"chat_template_kwargs": {"unused": 1}}, {}, True, True),
        ({"truncate_prompt_tokens": 400}, {}, True, False),
    ],
)
async def test_a_parent_is_extended_only_if_its_prompt_starts_as_its_childs_would(
    server, remembered, first, later, shows_tools, extends
):
    server.template, server.shows_tools, server.says = LEAD + TEMPLATE, shows_tools, "Sampled."
    messages, basis, chain = [user("Hi")], None, []

    async def ancestors(*_):
        return chain

    async with (
        server.running() as (url, settings),
        TokenIn([url], settings, lambda: None, ancestors) as engine,
    ):
        for fields in first, later:
            chat = request(messages, tools=TOOLS, max_tokens=9, **fields)
            basis, row = chat.row(b"{}", await engine.generate("r", chat.for_engine, "c", basis), basis)
            chain.append(row)
            messages = [*messages, assistant("Quoted."), user("Sure?")]
            if not remembered:
                engine._recent.clear()
    whole = server.tokenizer.decode(server.prompt({"messages": messages[:3], "tools": TOOLS} | later))
    sent = server.tokenizer.decode(server.sent[-1]["prompt"])
    assert sent == (whole.replace("Quoted.", "Sampled.") if extends else whole)


async def test_a_messages_parts_are_joined_as_the_servers_template_joins_them(server):
    joined = "{{ m.content if m.content is string or not m.content else m.content | join('', 'text') }}"
    server.template, messages, basis = TEMPLATE.replace("{{ m.content }}", joined), [user("Hi")], None
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        for _ in range(2):
            chat = request(messages)
            basis, _ = chat.row(b"{}", await engine.generate("r", chat.for_engine, "c", basis), basis)
            messages = [*messages, assistant("Yes."), user([{"type": "text", "text": text} for text in "AB"])]
    assert "user\nAB<|im_end|>" in server.tokenizer.decode(server.sent[-1]["prompt"])


async def test_a_stop_string_that_closes_a_call_leaves_it_a_call(variant):  # noqa: F811
    format, tokenizer = variant(TEMPLATE, "qwen3.5", *MEDIA)
    engine, stop = TokenIn([], Engine(), lambda: None, None), "</tool_call>"
    asked, engine._format = talk(user("Hi"), tools=TOOLS, stop=[stop]), format
    text = "Hm.\n</think>\n\n<tool_call>\n<function=run>\n<parameter=a>\nls\n</parameter>\n</function>\n"
    prompt, reply = format.render(asked), tokenizer.encode(text + stop)
    made = read_generation(dumps(answer(assistant(text), prompt, reply, text=text, stop_reason=stop)))
    served = engine._as_chat(asked, made, _Sequence(_EMPTY.plus(prompt), reply, ""), "c")
    [choice] = served.completion["choices"]
    assert [each["function"]["name"] for each in choice["message"]["tool_calls"]] == ["run"]


async def test_a_reply_that_may_make_one_call_is_recorded_up_to_the_end_of_its_first(server):
    first, second = (f'<tool_call>{{"name": "run", "arguments": {{"n": {n}}}}}</tool_call>' for n in (1, 2))
    server.says, messages, basis, made = f"{first}\n{second}", [user("Hi")], None, []
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: "7", None) as engine:
        for parallel in False, True:
            chat = request(messages, tools=TOOLS, parallel_tool_calls=parallel)
            made.append(await engine.generate("r", chat.for_engine, "c", basis))
            basis, _ = chat.row(b"{}", made[-1], basis)
            said = made[-1].completion["choices"][0]["message"]
            messages = [*messages, said, result(said["tool_calls"][0]["id"], "ok")]
    one, both = made
    assert [len(each.completion["choices"][0]["message"]["tool_calls"]) for each in made] == [1, 2]
    assert server.tokenizer.decode(one.token_ids) == first
    counts = len(one.logprobs), one.spans[-1].end, one.completion["usage"]["completion_tokens"]
    assert set(counts) == {len(one.token_ids)}
    assert one.completion["choices"][0]["finish_reason"] == "tool_calls"
    assert f"{first}<|im_end|>" in server.tokenizer.decode(rows.prompt_ids(both.prompt))


async def test_a_stray_closing_tag_does_not_cut_the_call_that_the_agent_gets_out_of_its_sample(server):
    first, second = (f'<tool_call>{{"name": "run", "arguments": {{"n": {n}}}}}</tool_call>' for n in (1, 2))
    server.says = f"Hm </tool_call> {first}\n{second}"
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: "7", None) as engine:
        chat = request([user("Hi")], tools=TOOLS, parallel_tool_calls=False)
        made = await engine.generate("r", chat.for_engine, "c", None)
    assert len(made.completion["choices"][0]["message"]["tool_calls"]) == 1
    assert server.tokenizer.decode(made.token_ids).endswith(first)


@pytest.mark.parametrize("by_the_file", [True, False], ids=["sglang", "vllm"])
async def test_later_turns_are_split_into_tokens_as_the_server_splits_the_first(server, by_the_file):
    server.asks = "The file:\n     1\tdef f(x):\n     2\t    return 10"
    original = Tokenizer.from_file(hf_hub_download(SMOL, "tokenizer.json"))
    original.save(str(server.folder / "tokenizer.json"))
    assert original.encode(server.asks).ids != server.encode(server.asks)
    if by_the_file:
        server.encode = lambda text: original.encode(text).ids
    await server.talk(2)
    turn = server.encode(f"<|im_start|>user\n{server.asks}<|im_end|>")
    assert rows.ids_text(turn) in rows.ids_text(server.sent[-1]["prompt"])


async def test_a_server_that_splits_text_in_a_way_of_its_own_gets_no_call(server):
    server.encode = lambda text: [id for each in text for id in server.tokenizer.encode(each)]
    with pytest.raises(ApiError) as caught:
        await server.talk()
    assert (caught.value.code, server.sent) == ("wrong_tokenizer", [])


GATHERING = """\
{% for m in messages if m.role == 'system' %}{{ m.content }}{% endfor %}\
""" + TEMPLATE.replace("in messages", "in messages if m.role != 'system'")


@pytest.mark.parametrize("ours", [GATHERING, TEMPLATE], ids=["both", "only the server's"])
async def test_a_later_system_message_that_the_template_puts_first_reaches_the_model(server, ours):
    server.template = GATHERING
    (server.folder / "chat_template.jinja").write_text(ours)
    first = request([user("Hi")])
    second = request([user("Hi"), assistant("Yes."), {"role": "system", "content": "Stop."}, user("So?")])
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        basis = first.row(b"{}", await engine.generate("r", first.for_engine, "c"), None)[0]
        await engine.generate("r", second.for_engine, "d", basis)
    assert server.tokenizer.decode(server.sent[-1]["prompt"]).startswith("Stop.")


async def test_vllm_is_not_asked_for_the_options_that_only_sglang_has(server):
    paths, handle = [], server.handle

    async def note(http):
        paths.append(http.path)
        return await handle(http)

    server.handle = note
    assert await server.talk() and "/server_info" not in paths


async def test_stop_token_ids_that_are_no_list_get_a_400(server):
    with pytest.raises(ApiError, match="stop_token_ids") as caught:
        await server.talk(stop_token_ids=2)
    assert caught.value.status == 400


async def test_logprobs_have_the_bytes_of_the_tokens_that_sglang_names_in_latin_1(server):
    ids, handle = server.tokenizer.convert_tokens_to_ids(["Ã©", "ç", "ĭ", "Ĳ"]), server.handle
    listed = {"tokens": ["é", "\xe7", "\x8b", "\x90"], "token_logprobs": [-1.0] * 4}

    async def as_sglang(http):
        if http.path != "/v1/completions":
            return await handle(http)
        made = answer(prompt=(await http.json())["prompt"], tokens=ids, text="é狐", matched_stop=None)
        made["choices"][0]["logprobs"] = listed
        return web.json_response(made)

    server.handle = as_sglang
    async with server.running() as (url, settings), TokenIn([url], settings, lambda: None, None) as engine:
        made = await engine.generate("r", request([user("Hi")], max_tokens=9).for_engine, "c")
    assert b"".join(spellings(made.completion["choices"][0])).decode() == "é狐"


@pytest.mark.parametrize(
    ("stop", "skips"), [("<|endoftext|>", False), (["a", "<repo_name>\n"], False), ("a", None)]
)
async def test_the_engine_is_shown_a_special_token_that_a_stop_string_has(server, stop, skips):
    await server.talk(stop=stop)
    assert server.sent[0].get("skip_special_tokens") is skips


@pytest.mark.parametrize(("context", "reserved"), [(CONTEXT, 0), (CONTEXT, 40), (300, 0)])
async def test_a_reply_may_fill_sglangs_context(server, context, reserved):
    server.owner = "sglang"
    server.info = {"sampling_defaults": "openai", "max_req_len": context}
    server.info["max_req_input_len"] = context - 6 - reserved
    await server.talk()
    assert server.sent[0]["max_tokens"] == context - reserved - len(server.sent[0]["prompt"])
