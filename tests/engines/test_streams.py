"""A long reply is saved from a stream, and ends as if it had been asked for whole."""

import asyncio
import itertools

import pytest
from aiohttp import web

from rollbook.core.errors import ApiError
from rollbook.engines.resume.streams import SglangStream
from rollbook.wire.chat import ChatRequest
from rollbook.wire.engine_extras import Span
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines import reciter
from tests.engines.hard_reciters import STRICT
from tests.engines.reciter import IMAGE, KEPT, PROSE, STOPS, TOOLS, WORK, no_back_off, seen  # noqa: F401
from tests.engines.saves import Saves
from tests.engines.streaming import Streaming, StreamingPenalised
from tests.engines.support import asking
from tests.support.steady_clock import steadily

ALWAYS = 1e-4
JSON = {"response_format": {"type": "json_object"}}
THOUGHT = '<think>Hm ☃, so</think>{"a": "long enough"}'


async def ask(upstreams, route, fields):
    if fields.get("tools") != STRICT:
        return await reciter.ask(upstreams, route, fields)
    chat = ChatRequest({"model": "m", "messages": [{"role": "user", "content": "Hi"}]} | fields)
    return await upstreams.generate("r", chat.for_engine, tools=chat.tool_use)


def told(made):
    """SGLang gives every token an offset of -1, which the reciter does not."""
    found = seen(made)
    if "matched_stop" in found[5]:
        found[5]["logprobs"].pop("text_offset", None)
    if not found[5]["logprobs"].get("top_logprobs"):
        found[5]["logprobs"].pop("top_logprobs", None)
    return found


async def lost_at_each_save(upstreams, route, fields):
    saves, lost = Saves(lost_after=1), 0
    while not (made := await saves.during(ask(upstreams, route, fields))):
        saves, lost = Saves(saves.chunks, lost_after=1), lost + 1
    assert lost > 2 and not saves.drawing.inherits
    return made


@pytest.mark.parametrize("name, incremental", [("vllm", False), ("sglang", False), ("sglang", True)])
@pytest.mark.parametrize(
    "route, text, fields",
    [
        *((route, PROSE, fields) for route in ("chat", "ids") for fields in ({"max_tokens": 9}, STOPS, KEPT)),
        *(
            (route, PROSE, {"stop_token_ids": [20]} | more)
            for route in ("chat", "ids")
            for more in ({}, STOPS)
        ),
        *((route, PROSE, {"stop": ["o é☃ o"]}) for route in ("chat", "ids")),
        ("chat", WORK, {"tools": TOOLS}),
    ],
)
async def test_a_stream_changes_nothing_whether_it_lasts_or_not(name, incremental, route, text, fields):
    engine = Streaming(name, "Well then. " * (text == PROSE) + text)
    engine.incremental = incremental
    async with asking(engine.serve(), routed_experts=engine.sglang, save_every_s=ALWAYS) as upstreams:
        whole = await ask(upstreams, route, fields)
        engine.aborts = [1]
        assert told(await (saves := Saves()).during(ask(upstreams, route, fields))) == told(whole)
        assert len(saves.chunks) > 2 and engine.generated == 2 * len(whole.token_ids)
        engine.aborts = [1]
        assert told(await lost_at_each_save(upstreams, route, fields)) == told(whole)


@pytest.mark.parametrize(
    "kind, route, text, fields",
    [
        (Streaming, "chat", THOUGHT, JSON),
        (Streaming, "chat", WORK, {"tools": STRICT}),
        (Streaming, "chat", PROSE, {"messages": IMAGE}),
        *(
            (StreamingPenalised, route, "abcdefgh", {"frequency_penalty": 0.4, "max_tokens": 12})
            for route in ("chat", "ids")
        ),
    ],
)
async def test_every_long_reply_is_saved_as_far_as_vllm_can_go_on_from_it(kind, route, text, fields):
    engine = kind("vllm", text)
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        whole = await ask(upstreams, route, fields)
        assert told(await lost_at_each_save(upstreams, route, fields)) == told(whole)
    assert not engine.unconstrained


async def test_a_run_of_short_replies_with_a_grammar_stops_paying_for_streams():
    engine = Streaming("vllm", "<think></think>1")
    async with asking(engine.serve()) as upstreams:
        for _ in range(17):
            before = engine.paths.total()
            await Saves().during(ask(upstreams, "chat", JSON))
    assert (engine.paths["/inference/v1/generate"], engine.paths.total() - before) == (16, 1)


@steadily
async def test_a_long_reply_that_no_stream_could_save_hides_none_that_one_could():
    engine, image = Streaming("vllm", PROSE), {"messages": IMAGE}

    async def slowly(request):
        await asyncio.sleep(0.7 * ((await request.json()).get("max_tokens") != 1))
        return await engine.chat(request)

    async with asking(engine.serve(), save_every_s=0.1) as upstreams:
        for _ in range(16):  # After which a worker no longer looks for images.
            await Saves().during(ask(upstreams, "chat", {}))
        engine.routes["/v1/chat/completions"] = slowly
        hopeless = asyncio.create_task(
            Saves().during(ask(upstreams, "chat", image | {"presence_penalty": 1}))
        )
        await asyncio.sleep(0.15)
        await (first := Saves()).during(ask(upstreams, "chat", image))
        await hopeless
        await (second := Saves()).during(ask(upstreams, "chat", image))
    assert second.chunks and not first.chunks


async def test_a_streamed_reply_that_the_server_will_not_parse_is_asked_for_whole_and_in_time_all_are():
    engine = Streaming("vllm", THOUGHT)

    def stop_parsing(_, chunks):
        engine.derenders = False
        return chunks

    engine.mishap = stop_parsing
    async with asking(engine.serve()) as upstreams:
        for restarts in 1, 1, 1, 0:
            engine.derenders = True
            assert (await Saves().during(ask(upstreams, "chat", JSON))).restarts == restarts


async def test_vllm_is_never_sent_a_larger_bias_than_it_takes(monkeypatch):
    monkeypatch.setattr("rollbook.engines.resume.continuation._BIASED_TOKENS", 2)
    engine, fields = StreamingPenalised("vllm", "abcdefgh"), {"frequency_penalty": 0.4, "max_tokens": 14}
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        whole = await ask(upstreams, "ids", fields)
        assert told(await lost_at_each_save(upstreams, "ids", fields)) == told(whole)
        engine.aborts = [13]
        assert (await ask(upstreams, "ids", fields)).restarts == 1
    assert max(len(each.get("logit_bias", ())) for each in engine.requests) == 2


async def test_a_limit_past_the_context_is_refused_although_the_reply_would_be_streamed():
    engine = Streaming("vllm", THOUGHT)
    engine.strict = True
    async with asking(engine.serve()) as upstreams:
        with pytest.raises(ApiError) as caught:
            await Saves().during(ask(upstreams, "chat", JSON | {"max_tokens": 5000}))
    assert caught.value.reason == "Too long."


@pytest.mark.parametrize(
    "fields, streamed",
    [({"temperature": 1}, False), ({"temperature": 1, "top_p": 1, "top_k": -1, "min_p": 0}, True)],
)
async def test_no_stream_drops_the_sampling_defaults_of_sglangs_model(fields, streamed):
    engine = Streaming("sglang", PROSE)
    engine.options, engine.aborts = {"sampling_defaults": "model"}, [1]
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        await Saves().during(ask(upstreams, "chat", fields | {"repetition_penalty": 1, "model": "m:step-7"}))
    assert engine.requests[-1].get("lora_path") == ("step-7" if streamed else None)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="No route shows those defaults, and chat streams no ids"
)
async def test_sglang_streams_a_reply_that_has_its_models_sampling():
    engine = Streaming("sglang", PROSE)
    engine.options, engine.aborts = {"sampling_defaults": "model"}, [1]
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        await Saves().during(ask(upstreams, "chat", {"repetition_penalty": 1}))
    assert engine.requests[-1].get("stream")


class SpecialThoughts(Streaming):
    """Its thought has special tokens for marks, which its chat endpoint keeps whatever it is asked."""

    def __init__(self):
        super().__init__("sglang", "(_Hm ☃, so)_It is so. Go")
        self.options = {"reasoning_parser": "apertus2509"}
        self.marks = {10: b"<think>", 22: b"</think>"}
        self.pieces |= self.marks
        self.special |= self.marks

    def answer(self, body, *, chat):
        shown = chat or body.get("skip_special_tokens") is False
        special, self.special = self.special, {reciter.END: b"<end>"} if shown else self.special
        answer = super().answer(body, chat=chat)
        self.special = special
        for token, mark in self.marks.items():
            answer.body = answer.body.replace(b'"t%d"' % token, b'"%b"' % mark)
        return answer


@pytest.mark.parametrize("fields", [{}, {"stop": [". G"]}, {"max_tokens": 10}])
async def test_a_thought_that_special_tokens_mark_is_told_from_its_answer(fields):
    engine = SpecialThoughts()
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        said = seen(await ask(upstreams, "chat", fields))[6]
        assert said[0].startswith("It is") and said[1] == "Hm ☃, so"
        for place in range(1, 10):
            engine.aborts = [place]
            made = await Saves().during(ask(upstreams, "chat", fields))
            assert (seen(made)[6], made.restarts) == (said, 0), place


async def test_a_thought_is_not_served_as_the_answer_where_sglangs_route_finds_none():
    async def finds_none(request):
        return web.json_response({"reasoning_text": "", "text": (await request.json())["text"]})

    engine = Streaming("sglang", "<think> Hm, so</think>Go")
    engine.options, engine.routes["/separate_reasoning"] = {"reasoning_parser": "qwen4"}, finds_none
    engine.aborts = [4]
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        assert seen(await Saves().during(ask(upstreams, "chat", {})))[6][0] == "Go"


def test_tokens_that_sglang_spells_alike_keep_their_own_logprobs():
    top = [(-1.0, 7, "\ufffd"), (-2.0, 8, "\ufffd"), (-3.0, 9, "a"), (-4.0, 10, "a")]
    meta = {"finish_reason": None, "completion_tokens": 1}
    meta |= {"output_token_logprobs": top[:1], "output_top_logprobs": [top]}
    stream = SglangStream(b"1,", incremental=False)
    stream.feed(b"data: %b\n\n" % dumps({"text": "", "output_ids": [7], "meta_info": meta}))
    stream.catch_up()
    listed = loads(stream.answer().body)["choices"][0]["logprobs"]
    assert listed["tokens"] == ["token_id:7"]
    assert listed["top_logprobs"] == [{"token_id:7": -1, "token_id:8": -2, "a": -3, "token_id:10": -4}]


def test_the_abort_of_a_retracted_request_repeats_all_even_in_an_incremental_stream():
    stream, listed = SglangStream(b"1,", incremental=True), [(-1.0, 7, "a"), (-2.0, 8, "b"), (-3.0, 9, "c")]
    for text, ids, ending in ("ab", [7, 8], None), ("abc", [9], {"type": "abort"}):
        meta = {
            "finish_reason": ending,
            "completion_tokens": len(text),
            "output_token_logprobs": listed[: len(text)],
        }
        stream.feed(b"data: %b\n\n" % dumps({"text": text, "output_ids": ids, "meta_info": meta}))
    stream.catch_up()
    [choice] = loads(stream.answer().body)["choices"]
    assert (choice["text"], choice["token_ids"], choice["finish_reason"]) == ("abc", [7, 8, 9], "abort")


async def test_a_streamed_reply_that_is_only_its_end_token_is_kept():
    engine = Streaming("vllm", "")

    async def refuse_nothing(request):
        empty = request.path.endswith("derender") and b'"token_ids":[]' in await request.read()
        return web.Response(status=400) if empty else None

    engine.fault = refuse_nothing
    async with asking(engine.serve()) as upstreams:
        made = await Saves().during(ask(upstreams, "chat", {"tools": STRICT}))
    assert (made.token_ids, made.restarts, engine.paths["/inference/v1/generate"]) == (engine.tokens, 0, 1)


def ending_with(*last):
    tries = itertools.count()
    return lambda _, chunks: chunks if next(tries) else [*itertools.islice(chunks, 5), *last]


@pytest.mark.parametrize("name", ["vllm", "sglang"])
@pytest.mark.parametrize("last", [(), [{"error": {"message": "Died.", "code": 500}}]], ids=["cut", "error"])
async def test_a_stream_that_fails_goes_on_from_its_last_save(name, last):
    engine = Streaming(name, PROSE)
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        whole = await ask(upstreams, "ids", {})
        engine.aborts, engine.mishap = [1], ending_with(*last)
        assert told(await Saves().during(ask(upstreams, "ids", {}))) == told(whole)
    assert engine.generated < 3 * len(whole.token_ids) - 1


@pytest.mark.parametrize(
    "choice, code",
    [
        (7, "bad_upstream_reply"),
        ({"token_ids": [10], "logprobs": {"token_logprobs": [None]}}, "numerical_failure"),
        ({"token_ids": [10]}, "bad_upstream_reply"),
    ],
)
async def test_a_bad_chunk_is_never_trained_on(choice, code):
    engine = Streaming("vllm", PROSE)
    engine.aborts, engine.mishap = [1], lambda _, chunks: [next(chunks), {"choices": [choice]}, *chunks]
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        with pytest.raises(ApiError) as caught:
            await Saves().during(ask(upstreams, "ids", {}))
    assert caught.value.code == code


@pytest.mark.parametrize("lasts", [True, False])
async def test_tokens_that_straddle_an_update_get_only_a_bound_unless_the_stream_ends(lasts):
    engine, versions = Streaming("vllm", "ab" * 19), ["1"]

    async def weight_info(_):
        return web.json_response({"weight_version": versions[-1]})

    def update(_, chunks):
        engine.mishap = None
        yield from itertools.islice(chunks, 7)
        versions.append("2")
        *others, last = chunks
        ranges = [{"version": "1", "start": 0, "end": 7}, {"version": "2", "start": 7, "end": 19}]
        last["choices"][0]["weight_versions"] = ranges
        yield from [*others, last] if lasts else others

    engine.aborts, engine.mishap, engine.routes["/weight_info"] = [1], update, weight_info
    async with asking(engine.serve(), save_every_s=ALWAYS) as upstreams:
        _, old, new, *_ = (await Saves().during(ask(upstreams, "ids", {}))).spans
    if lasts:
        assert (old, new) == (Span("1", 1, 8), Span("2", 8, 20))
    else:
        assert (old.version, new.version, new.since) == ("1", None, "1") and old.end <= 8 < new.end
