"""An aborted reply goes on, and wherever the abort falls it ends as if there had been none."""

import itertools
from collections import Counter

import pytest
from aiohttp import web

from rollbook.config import Sampling
from rollbook.engines.resume.reply_parsers import plain_text
from rollbook.engines.upstream import Rejected
from rollbook.stub import markup
from rollbook.wire.engine_answer import read_generation
from rollbook.wire.engine_extras import Span
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines.reciter import (
    IMAGE,
    KEPT,
    PROMPT,
    PROSE,
    STOPS,
    TOOLS,
    WORK,
    Reciter,
    ask,
    either_engine,
    seen,
)
from tests.engines.reciter import no_back_off as no_back_off
from tests.engines.support import asking
from tests.wire.samples import answer as answer_of


@either_engine
@pytest.mark.parametrize(
    "route, text, fields",
    [
        *(
            (route, PROSE, fields)
            for route in ("chat", "ids")
            for fields in ({}, {"max_tokens": 9}, STOPS, KEPT)
        ),
        ("ids", PROSE, {"stop": ["Obs"], "min_tokens": 11}),
        ("chat", WORK, {"tools": TOOLS}),
        ("chat", WORK, {"tools": TOOLS, "max_tokens": 20}),
        ("chat", WORK, {"stop": ["un."]}),
    ],
)
async def test_an_abort_anywhere_changes_nothing_and_wastes_no_token(name, route, text, fields):
    engine = Reciter(name, text)
    async with asking(engine.serve(), routed_experts=True) as upstreams:
        whole = await ask(upstreams, route, fields)
        places = range(len(whole.token_ids))
        for aborts in (*([at] for at in places), list(places)):
            engine.aborts, engine.generated = list(aborts), 0
            assert seen(await ask(upstreams, route, fields)) == seen(whole), aborts
            assert (engine.aborts, engine.generated) == ([], len(places))


@pytest.mark.parametrize("step", [1, 3])
@pytest.mark.parametrize(
    "route, text, fields",
    [
        *(
            (route, PROSE, fields)
            for route in ("chat", "ids")
            for fields in ({}, {"max_tokens": 9}, STOPS, KEPT, {"stop_token_ids": [20]})
        ),
        ("ids", PROSE, {"stop": ["Obs"], "min_tokens": 11}),
        ("chat", WORK, {"tools": TOOLS}),
    ],
)
async def test_an_ending_in_the_step_that_sglang_adds_to_an_abort_counts(step, route, text, fields):
    engine = Reciter("sglang", text)
    engine.step = step
    async with asking(engine.serve(), routed_experts=True) as upstreams:
        whole = await ask(upstreams, route, fields)
        places = range(len(whole.token_ids))
        for aborts in (*([at] for at in places), *(list(places[at::step]) for at in range(step))):
            engine.aborts = list(aborts)
            assert seen(await ask(upstreams, route, fields)) == seen(whole), aborts


@pytest.mark.parametrize("forces, parses, restarts", [(True, True, 0), (False, True, 1), (True, False, 1)])
async def test_sglang_is_asked_which_special_token_ends_a_reply(forces, parses, restarts):
    """With no answer, or no way to get its text, a reply that may have ended starts again."""
    engine = Reciter("sglang", "Plain text.", parses=parses)
    engine.special[14], engine.step, engine.forces = b"<tag>", 1, forces
    engine.aborts = [2] * forces + [len(engine.tokens) - 1]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "ids", {})
    assert (made.token_ids, made.restarts) == (engine.tokens, restarts)


async def text_after(engine, aborts, **fields):
    engine.aborts = aborts
    async with asking(engine.serve()) as upstreams:
        return (await ask(upstreams, "chat", fields)).completion["choices"][0]["message"]["content"]


async def test_a_last_token_that_has_the_stop_string_twice_is_cut_at_the_first():
    assert await text_after(Reciter("vllm", "Tests pass\n\n"), [2], stop=["\n"], tools=TOOLS) == "Tests pass"


async def test_a_torn_character_shows_no_special_token():
    engine = Reciter("vllm", "Go__ é on.")
    engine.special[12], engine.derenders = b"<tag>", False
    assert await text_after(engine, [3]) == "Go é on."


@pytest.mark.parametrize("failures", [1, 99])
async def test_a_torn_character_is_whole_although_the_server_fails_to_give_text(failures):
    engine = Reciter("vllm", "Go on: é.")
    engine.failing["/detokenize"], engine.derenders = failures, False
    assert await text_after(engine, [4]) == "Go on: é."


@pytest.mark.parametrize("written, restarts", [("<id>functions.sh:3", 0), ("", 1)])
async def test_an_id_that_names_its_function_is_kept(written, restarts):
    engine = Reciter("vllm", written + "<call>sh{}</call>")
    engine.aborts, engine.ids = [1], "functions.{}:3"
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    [served] = made.completion["choices"][0]["message"]["tool_calls"]
    assert (served["id"], made.restarts) == ("functions.sh:3", restarts)


async def test_a_model_that_would_think_before_a_forced_call_goes_on():
    engine = Reciter("vllm", "<call>sh{}</call>")
    engine.aborts, engine.forces = [1], False
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.token_ids, made.restarts) == (engine.tokens, 0)


@pytest.mark.parametrize(
    "penalty, fields, restarts", [(1.05, {}, 1), (1, {}, 0), (1.05, {"repetition_penalty": 1}, 0)]
)
async def test_on_sglang_the_models_own_penalty_keeps_a_reply_from_going_on(penalty, fields, restarts):
    engine = Reciter("sglang", "Plain text.")
    engine.aborts, engine.penalty = [2], penalty
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", fields)
    assert (made.token_ids, made.restarts) == (engine.tokens, restarts)


@either_engine
async def test_a_chat_reply_that_may_make_one_call_has_none_that_its_agent_lacks(name):
    engine = Reciter(name, "<call>sh{}</call><call>sh{}</call>")
    engine.aborts = [3]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS, "parallel_tool_calls": False})
    served = made.completion["choices"][0]["message"]["tool_calls"]
    assert len(served) == engine.decode(made.token_ids).count("<call>")


@either_engine
async def test_a_reply_that_may_make_one_call_is_cut_after_it(name):
    one = '<tool_call>\n{"name": "sh", "arguments": {"a": "b"}}\n</tool_call>'
    engine = Reciter(name, f"{one}\n{one}")
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS, "parallel_tool_calls": False})
    served = made.completion["choices"][0]["message"]["tool_calls"]
    assert (len(served), engine.decode(made.token_ids).strip()) == (1, one)


async def test_an_abort_behind_a_tool_call_goes_on_too():
    engine = Reciter("vllm", "<call>sh{}</call><call>sh{}</call>")
    engine.aborts, engine.release = [12], "vllm-0.32.0"
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.token_ids, engine.generated) == (engine.tokens, len(engine.tokens))
    assert len(made.completion["choices"][0]["message"]["tool_calls"]) == 2


async def test_time_spent_generating_pays_for_the_waits_between_updates(monkeypatch):
    engine, clock = Reciter("vllm", "Plain text, and some more of it."), itertools.count(step=10)
    engine.aborts = [1, 2, 3, 4, 5, 6]
    monkeypatch.setattr("rollbook.engines.upstream._BACK_OFF_S", 0.002)
    monkeypatch.setattr("rollbook.engines.upstream.now", lambda: next(clock))
    async with asking(engine.serve(), update_patience_s=0.005) as upstreams:
        assert (await ask(upstreams, "ids", {})).token_ids == engine.tokens


@either_engine
async def test_each_piece_has_the_trainers_version_of_its_time(name):
    engine = Reciter(name, PROSE)
    engine.aborts = [2, 2, 9]
    async with asking(engine.serve()) as upstreams:
        versions = [None]
        upstreams._weight_version = lambda: versions[-1]
        upstreams.tally.count = lambda outcome: versions.append(str(engine.version))  # After each abort.
        made = await ask(upstreams, "chat", {})
    assert made.spans == (Span(None, 0, 2), Span("2", 2, 9), Span("3", 9, len(engine.tokens)))


@either_engine
async def test_a_piece_whose_abort_is_read_after_the_version_was_set_says_how_old_it_can_be(name):
    engine = Reciter(name, "Plain text, and some more of it.")
    engine.aborts = [2, 2, 9]
    async with asking(engine.serve()) as upstreams:
        upstreams._weight_version = lambda: str(engine.version)  # It changes before each abort is answered.
        made = await ask(upstreams, "chat", {})
    assert made.spans == (Span(None, 0, 2, "0"), Span(None, 2, 9, "2"), Span("3", 9, len(engine.tokens)))


async def test_a_reply_with_no_limit_still_ends_with_the_context():
    engine = Reciter("vllm", PROSE)
    engine.aborts, engine.context = [1], len(PROMPT) + 12
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {})
    assert made.token_ids == engine.tokens[:12] and engine.requests[-1]["max_tokens"] == 11


@pytest.mark.parametrize("name, seeds", [("vllm", 2), ("sglang", 1)])
async def test_a_seed_does_not_give_the_same_random_numbers_twice(name, seeds):
    engine = Reciter(name, "Plain text.")
    engine.aborts = [2]
    async with asking(engine.serve()) as upstreams:
        await ask(upstreams, "ids", {"seed": 7})
    assert len({request["seed"] for request in engine.requests}) == seeds


@pytest.mark.parametrize("by_position", [False, True])
@pytest.mark.parametrize("seed", [7, -7])
async def test_a_seed_is_kept_where_its_numbers_depend_on_the_position(seed, by_position):
    engine = Reciter("vllm", "Plain text.")
    engine.aborts, engine.seeds_by_position = [2], by_position
    async with asking(engine.serve()) as upstreams:
        await ask(upstreams, "chat", {"seed": seed})
    assert [request["seed"] == seed for request in engine.requests] == [True, by_position]


@pytest.mark.parametrize("route", ["chat", "ids"])
async def test_vllms_cap_counts_the_whole_reply(route):
    engine = Reciter("vllm", PROSE)
    engine.aborts, engine.cap = [4, 8], 9
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, route, {"max_tokens": 99})
    assert (made.token_ids, made.completion["choices"][0]["finish_reason"]) == (engine.tokens[:9], "length")


HIDDEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Unasked, no route shows SGLANG_MAX_NEW_TOKENS_LIMIT"
)


@pytest.mark.parametrize("shown", [{"SGLANG_MAX_NEW_TOKENS_LIMIT": "9"}, pytest.param({}, marks=HIDDEN)])
async def test_sglangs_cap_counts_the_whole_reply(shown):
    async def options(_):
        return web.json_response({"internal_states": [{"env_vars": shown}]})

    engine = Reciter("sglang", PROSE)
    engine.aborts, engine.cap, engine.routes["/server_info"] = [4], 9, options
    async with asking(engine.serve()) as upstreams:
        assert (await ask(upstreams, "ids", {})).token_ids == engine.tokens[:9]


@pytest.mark.parametrize("name, nothing", [("vllm", None), ("sglang", "")])
@pytest.mark.parametrize("text", ["<think>Hm, so", "<call>sh{}</call>"])
async def test_a_reply_with_no_text_says_so_as_its_engine_does(name, nothing, text):
    engine = Reciter(name, text)
    engine.aborts = [5]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.completion["choices"][0]["message"]["content"], made.restarts) == (nothing, 0)


async def test_a_call_that_sglang_would_drop_is_not_served_as_text():
    async def parse(request):
        return web.json_response({"normal_text": (await request.json())["text"].split("<")[0], "calls": []})

    engine = Reciter("sglang", "Run.<call>sh{")
    engine.aborts, engine.routes = [1], {"/parse_function_call": parse}
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert made.completion["choices"][0]["message"]["content"] == "Run."


@either_engine
@pytest.mark.parametrize(
    "fields, parses, outcome",
    [
        ({}, False, "continued"),
        ({"tools": TOOLS}, False, "no_parser"),
        ({"tools": TOOLS, "tool_choice": "required"}, True, "grammar"),
        ({"response_format": {"type": "json_object"}}, True, "grammar"),
        ({"bad_words": ["no"]}, True, "sampling"),
        ({"presence_penalty": 1.5, "repetition_penalty": 1.1}, True, "sampling"),
        ({"presence_penalty": 1.5}, True, "continued"),
        ({"presence_penalty": 0}, True, "continued"),
        ({"messages": IMAGE}, True, "media"),
    ],
)
async def test_what_cannot_go_on_starts_again_and_is_counted(name, fields, parses, outcome):
    engine, counted = Reciter(name, "Plain text."), Counter()
    engine.aborts, engine.parses = [3], parses
    async with asking(engine.serve()) as upstreams:
        upstreams.tally.count_abort = lambda why: counted.update([why])
        made = await ask(upstreams, "chat", fields)
    assert (made.token_ids, made.completion["choices"][0]["message"]["content"]) == (
        engine.tokens,
        "Plain text.",
    )
    assert (made.restarts, counted) == (outcome != "continued", {outcome: 1})
    assert engine.generated == len(engine.tokens) + 3 * made.restarts + (outcome == "media")  # One to see.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No engine can take such a reply up part way")
@pytest.mark.parametrize(
    "fields",
    [{"response_format": {"type": "json_object"}}, {"thinking_token_budget": 9}],
    ids=["grammar", "budget"],
)
async def test_no_aborted_reply_is_drawn_again(fields):
    engine = Reciter("vllm", "Plain text.")
    engine.aborts = [3]
    async with asking(engine.serve()) as upstreams:
        assert (await ask(upstreams, "chat", fields)).restarts == 0


async def test_a_pinned_limit_counts_the_whole_reply_to_token_ids():
    engine = Reciter("vllm", "Plain text.")
    engine.aborts = [1]
    async with asking(engine.serve(), sampling=Sampling(max_tokens=3)) as upstreams:
        assert (await ask(upstreams, "ids", {})).token_ids == engine.tokens[:3]


async def test_a_pinned_limit_is_lowered_to_what_the_context_has_room_for():
    engine = Reciter("vllm", PROSE)
    engine.strict, engine.context = True, len(PROMPT) + 5
    async with asking(engine.serve(), sampling=Sampling(max_tokens=9)) as upstreams:
        made = await ask(upstreams, "chat", {})
        assert (made.token_ids, loads(made.added)) == (engine.tokens[:5], {"max_tokens": 5})
        with pytest.raises(Rejected):
            await ask(upstreams, "chat", {"max_tokens": 8})


async def test_a_pinned_limit_behind_a_gateway_with_no_models_gets_the_engines_own_refusal():
    engine = Reciter("vllm", PROSE)
    engine.strict, engine.context, engine.lists_models = True, len(PROMPT) + 5, False
    async with asking(engine.serve(), sampling=Sampling(max_tokens=9)) as upstreams:
        with pytest.raises(Rejected) as refusal:
            await ask(upstreams, "chat", {})
    assert refusal.value.status == 400


def test_text_is_not_plain_if_the_server_may_yet_find_a_thought_in_it():
    aborted = answer_of({"role": "assistant", "content": "<think>Hm"})
    assert plain_text({}, read_generation(dumps(aborted))) == "<think>Hm"
    aborted["usage"]["completion_tokens_details"] = {"reasoning_tokens": 0}
    assert plain_text({}, read_generation(dumps(aborted))) is None


async def test_each_update_has_the_whole_patience_if_the_reply_has_grown(monkeypatch):
    engine, pauses = Reciter("vllm", "Plain text, and some more of it."), itertools.cycle([503, 503, None])
    engine.aborts = [1, 2, 3, 4, 5, 6]

    async def paused_at_times(request):
        return web.Response(status=503) if next(pauses) else await engine.complete(request)

    engine.routes["/v1/completions"] = paused_at_times
    monkeypatch.setattr("rollbook.engines.upstream._BACK_OFF_S", 1)
    monkeypatch.setattr("rollbook.engines.upstream._LONGEST_BACK_OFF_S", 0.01)
    monkeypatch.setattr("rollbook.engines.upstream.now", lambda: 0)  # Generating takes no time.
    async with asking(engine.serve(), update_patience_s=0.05) as upstreams:
        assert (await ask(upstreams, "ids", {})).token_ids == engine.tokens


async def test_plain_text_shows_no_special_token_that_vllms_parser_would():
    engine = Reciter("vllm", "Go on, __and on.")
    engine.special[18] = b"<tag>"

    async def derender(request):
        [choice] = (await request.json())["generate_response"]["choices"]
        message = {"content": engine.decode(choice["token_ids"], special=True)}
        return web.json_response({"choices": [{"message": message}]})

    engine.routes["/v1/chat/completions/derender"] = derender
    assert await text_after(engine, [2]) == await text_after(engine, [])


async def test_nor_does_the_answer_after_a_thought():
    engine = Reciter("vllm", "<think>Hmm</think>Go__ on.")
    engine.special[30] = b"<tag>"

    async def derender(request):
        [choice] = (await request.json())["generate_response"]["choices"]
        text = engine.decode(choice["token_ids"], special=True)
        return web.json_response({"choices": [{"message": markup.parse(text)}]})

    engine.routes["/v1/chat/completions/derender"] = derender
    assert await text_after(engine, [5]) == await text_after(engine, []) == "Go on."


async def test_reasoning_is_left_out_here_since_vllm_would_leave_out_the_tokens_too():
    engine = Reciter("vllm", WORK)
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"include_reasoning": False})
    assert engine.requests[0]["include_reasoning"] and made.token_ids == engine.tokens
    assert made.completion["choices"][0]["message"].keys() == {"role", "content", "tool_calls"}


async def test_text_that_vllms_parser_has_cut_is_not_cut_again_at_an_earlier_stop():
    engine = Reciter("vllm", "<think>Hm</think>One; two; three")

    async def derender(request):
        [choice] = (await request.json())["generate_response"]["choices"]
        message = markup.parse(engine.decode(choice["token_ids"]).rsplit(";", 1)[0])
        return web.json_response({"choices": [{"message": message}]})

    engine.routes["/v1/chat/completions/derender"] = derender
    assert await text_after(engine, [5], stop=[";"], min_tokens=11) == "One; two"


async def test_a_stop_string_that_min_tokens_let_pass_stays_in_the_thought():
    engine = Reciter("vllm", "<think>One; two</think><call>sh{}</call>; x")
    fields = {"tools": TOOLS, "stop": [";"], "min_tokens": 9}
    engine.aborts = [2]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", fields)
    assert made.completion["choices"][0]["message"]["reasoning"] == "One; two"
