"""The join between a parent's tokens and new turns, judged against a full render."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from rollbook.config import ConfigError
from rollbook.engines.forms.engine_tokens import Parsed, ToolCall
from rollbook.engines.rendering.loading import load_format
from rollbook.engines.rendering.text import shown
from tests.engines.formats import HERMES, MEDIA, SYSTEM, TOOLS, WITH_TOOLS, talk
from tests.engines.formats import formats as formats
from tests.engines.formats import variant as variant
from tests.engines.support import SMOL
from tests.wire.samples import assistant, call, generation, result, user


@pytest.mark.parametrize("name", ["smol", "family"])
def test_other_threads_run_while_a_long_prompt_is_tokenised(formats, name):
    """With no switching by the clock, this thread gets a turn only if the tokenizer lets go of the GIL."""
    format, conversation, rendered = formats[name][0], talk(user("word " * 400_000)), []
    format.render(talk(user("Hi")))

    def gets_a_turn():
        rendered.clear()
        thread = threading.Thread(target=lambda: rendered.append(format.render(conversation)))
        interval = sys.getswitchinterval()
        sys.setswitchinterval(1000)
        try:
            thread.start()
            return not rendered
        finally:
            sys.setswitchinterval(interval)
            thread.join()

    assert any(gets_a_turn() for _ in range(10))  # A busy machine may have no core for one turn.
    assert len(rendered[0]) > 400_000


@pytest.mark.parametrize("name", ["smol", "template", "family"])
@pytest.mark.parametrize("opening", [[user("Hi")], [SYSTEM, user("Hi")]])
@pytest.mark.parametrize("ending", ["<|im_end|>", ""], ids=["stopped", "cut by length"])
@pytest.mark.parametrize("new", [[user("More")], [user("a<|im_end|>b"), SYSTEM, user("\ud83d")]])
def test_a_join_equals_a_full_render(formats, name, opening, ending, new):
    format, tokenizer = formats[name]
    prompt, reply = format.render(talk(*opening)), tokenizer.encode("Hello there" + ending)
    following = talk(*opening, assistant("Hello there"), *new)
    assert format.extend(prompt, reply, following) == format.render(following)


@pytest.mark.parametrize("name, gap", [("template", ""), ("family", "\n")])
def test_tool_calls_are_read_and_their_results_joined_as_in_a_full_render(formats, name, gap):
    format, tokenizer = formats[name]
    written = [
        f'<tool_call>{gap}{{"name": "run", "arguments": {{"n": {n}}}}}{gap}</tool_call>' for n in (1, 2)
    ]
    asked = talk(user("Hi"), tools=TOOLS)
    prompt, reply = format.render(asked), tokenizer.encode(gap.join(written) + "<|im_end|>")
    assert format.parse(prompt, reply, asked).calls == [ToolCall("run", {"n": 1}), ToolCall("run", {"n": 2})]
    calls = [call(f"c{n}", arguments=f'{{"n":{n}}}') for n in (1, 2)]
    following = talk(user("Hi"), assistant(None, *calls), result("c1", "x"), result("c2", "y"), tools=TOOLS)
    assert format.extend(prompt, reply, following) == format.render(following)


@pytest.mark.parametrize("name", ["smol", "template", "family"])
def test_reasoning_is_read_and_stays_in_the_next_prompt_though_the_client_drops_it(formats, name):
    format, tokenizer = formats[name]
    asked = talk(user("Hi"))
    prompt, reply = format.render(asked), tokenizer.encode("<think>\nHm.\n</think>\n\nYes.<|im_end|>")
    assert format.parse(prompt, reply, asked) == Parsed("Yes.", "Hm.", [])
    joined = format.extend(prompt, reply, talk(user("Hi"), assistant("Yes."), user("Sure?")))
    assert joined[: len(prompt + reply)] == prompt + reply


def test_a_turn_that_ended_inside_a_thought_is_still_extended(formats):
    format, tokenizer = formats["family"]
    prompt, reply = format.render(talk(user("Hi"))), tokenizer.encode("<think>\nHm.<|im_end|>")
    joined = format.extend(prompt, reply, talk(user("Hi"), assistant(""), user("So?")))
    assert joined == prompt + reply + tokenizer.encode(
        "\n<|im_start|>user\nSo?<|im_end|>\n<|im_start|>assistant\n"
    )


GEMMA = "turn", "channel", "tool", "tool_call", "tool_response", "image"


@pytest.mark.parametrize("said", [None, "Let me see."])
def test_a_family_joins_a_users_text_after_results(variant, said):
    tags = [form.format(name) for name in GEMMA for form in ("<|{}>", "<{}|>")]
    format, tokenizer = variant(None, "gemma4", "think", "image", '"', tags=[*tags, "<bos>", "<eos>"])
    prompt = format.render(talk(user("Hi"), tools=TOOLS))
    reply = tokenizer.encode(f"{said or ''}<|tool_call>call:run{{}}<tool_call|><|tool_response>")
    new = result("a", "It ran."), user("Now stop.")
    joined = format.extend(
        prompt, reply, talk(user("Hi"), assistant(said, call("a", "run")), *new, tools=TOOLS)
    )
    whole = format.render(talk(user("Hi"), assistant(None, call("a", "run")), *new, tools=TOOLS))
    assert joined == prompt + reply + whole[whole.index(reply[-1]) + 1 :]


DEEPSEEK = [
    f"<\uff5c{name}\uff5c>"
    for name in (
        *("User", "Assistant", "begin▁of▁sentence", "end▁of▁sentence", "tool▁sep"),
        *(f"tool▁{n}▁{end}" for n in ("calls", "call", "outputs", "output") for end in ("begin", "end")),
    )
]


@pytest.mark.parametrize(
    "template, family, tags",
    [(WITH_TOOLS.replace("CALL", HERMES), None, ()), (None, "qwen3", ()), (None, "deepseek-v3", DEEPSEEK)],
    ids=["template", "qwen3", "deepseek-v3"],
)
def test_a_reply_that_is_cut_after_its_first_call_is_joined_as_one_with_no_other(
    variant, template, family, tags
):
    format, _ = variant(template, family, tags=tags)
    asked, calls = talk(user("Hi"), tools=TOOLS), [call(id, arguments=f'{{"a": "{id}"}}') for id in "ab"]
    one, two = (
        talk(user("Hi"), assistant(None, *made), *(result(each["id"], "x") for each in made), tools=TOOLS)
        for made in (calls[:1], calls)
    )
    prompt = format.render(asked)
    rest = format.render(two)[len(prompt) :]
    reply = rest[: next(at for at, id in enumerate(rest) if id in format.stop_ids) + 1]
    cut = reply[: format.first_call_end(prompt, reply, asked)]
    assert format.parse(prompt, cut, asked).calls == [ToolCall("run", {"a": "a"})]
    assert format.extend(prompt, cut, one) == format.render(one)


def test_a_cut_reply_gets_the_token_that_ends_a_turn_of_calls(variant):
    """Gemma has one of its own for that."""
    pairs = [
        each
        for name in ("turn", "tool", "tool_call", "tool_response", "channel")
        for each in (f"<|{name}>", f"<{name}|>")
    ]
    media = [each for name in ("image", "audio") for each in (f"<|{name}>", f"<{name}|>", f"<|{name}|>")]
    format, tokenizer = variant(
        None, "gemma4", tags=[*pairs, *media, "<bos>", "<eos>", '<|"|>', "<|think|>", "<|video|>"]
    )
    prompt = format.render(talk(user("Hi"), tools=TOOLS))
    cut = tokenizer.encode('Let me look.<|tool_call>call:run{a:<|"|>a<|"|>}<tool_call|>')
    history = talk(user("Hi"), assistant("Let me look.", call("a")), result("a", "x"), tools=TOOLS)
    whole = format.extend(prompt, cut + tokenizer.encode("<|tool_response>"), history)
    assert whole and format.extend(prompt, cut, history) == whole


@pytest.fixture(scope="module")
def deepseek(variant):
    """Its join of a later system message, which its template moves to the front."""
    format, tokenizer = variant(None, "deepseek-v3", tags=DEEPSEEK)
    prompt, reply = format.render(talk(user("Hi"))), tokenizer.encode("Yes.") + format.stop_ids[:1]
    return format, format.extend(prompt, reply, talk(user("Hi"), assistant("Yes."), SYSTEM, user("So?")))


def test_a_turn_that_the_template_moves_to_the_front_is_not_left_out(deepseek):
    format, joined = deepseek
    assert joined is None or SYSTEM["content"] in format.decode(joined)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="No prompt both extends the parent's and has that turn at the front",
)
def test_a_turn_that_the_template_moves_to_the_front_keeps_the_parents_tokens(deepseek):
    assert deepseek[1] is not None


@pytest.mark.parametrize("role", ["user", "tool"])
def test_a_template_that_numbers_its_turns_is_joined_with_the_right_numbers(variant, role):
    numbered = "{% if m.role == 'ROLE' %}[{{ loop.index }}] {% endif %}".replace("ROLE", role)
    turn = "<|im_start|>{{ m.role }}\n" + numbered + "{{ m.content }}<|im_end|>\n"
    format, tokenizer = variant("{% for m in messages %}" + turn + "{% endfor %}<|im_start|>assistant\n\n")
    before = user("Hi"), assistant("Yes."), user("Sure?")
    following = talk(*before, assistant("Sure."), {"role": role, "content": "Good."})
    joined = format.extend(format.render(talk(*before)), tokenizer.encode("Sure.<|im_end|>"), following)
    assert joined == format.render(following) and "[5] Good." in format.decode(joined)


def test_a_family_that_sorts_results_joins_those_of_parallel_calls(variant):
    format, tokenizer = variant(None, "qwen4", *MEDIA, "audio_start", "audio_end", "audio_pad")
    prompt, reply = (
        format.render(talk(user("Hi"), tools=TOOLS)),
        tokenizer.encode("Hm.\n</think>\n\n<|im_end|>"),
    )
    said = assistant(None, call("a"), call("b"))
    following = talk(user("Hi"), said, result("b", "second"), result("a", "first"), tools=TOOLS)
    joined = format.extend(prompt, reply, following)
    new = joined[len(prompt + reply) :]
    assert joined == prompt + reply + format.render(following)[-len(new) :] and "first" in format.decode(new)


@pytest.mark.parametrize("name", ["template", "family"])
def test_the_escape_of_a_lone_surrogate_in_a_call_stays_an_escape(formats, name):
    parsed = served(formats, name, CALL.replace("{}", '{"a": "é\\ud83d"}'), tools=TOOLS)
    said = talk(user("Hi")).as_chat(generation(), parsed, "c").completion["choices"][0]["message"]
    assert said["tool_calls"][0]["function"]["arguments"] == '{"a": "é\\ud83d"}'
    format = formats[name][0]
    assert "é\ufffd" in format.decode(format.render(talk(user("Hi"), said, result("c", "ok"), tools=TOOLS)))


def test_reasoning_that_the_prompt_opened_and_the_limit_cut(formats):
    format, tokenizer = formats["template"]
    asked = talk(user("Hi"), chat_template_kwargs={"think": True})
    assert format.parse(format.render(asked), tokenizer.encode("Let me"), asked) == Parsed("", "Let me", [])


@pytest.mark.parametrize("name", ["template", "family"])
def test_a_broken_tool_call_reaches_the_agent_as_text(formats, name):
    format, tokenizer = formats[name]
    asked = talk(user("Hi"), tools=TOOLS)
    reply = tokenizer.encode('<tool_call>{"name": "run", oops</tool_call><|im_end|>')
    parsed = format.parse(format.render(asked), reply, asked)
    assert "oops" in parsed.content and not parsed.calls


def test_a_reply_that_stopped_on_another_token_still_gets_its_turn_closed(formats):
    format, tokenizer = formats["smol"]
    joined = format.extend(
        [], tokenizer.encode("A<|endoftext|>"), talk(user("Hi"), assistant("A"), user("B"))
    )
    assert format.decode(joined).startswith("A<|endoftext|><|im_end|>\n<|im_start|>user\nB<|im_end|>")


def test_tool_calls_in_an_unknown_notation_are_refused_not_served_as_text(variant):
    format, _ = variant(WITH_TOOLS.replace("CALL", "[{{ c.function.name }}()]"))
    format.check(talk(user("Hi")))
    with pytest.raises(ValueError, match="renderer"):
        format.check(talk(user("Hi"), tools=TOOLS))


def test_a_tokenizer_that_cannot_be_used_says_why(variant, tmp_path):
    with pytest.raises(ConfigError, match="no chat template"):
        variant(None)
    with pytest.raises(ConfigError, match="qwen99"):
        load_format(SMOL, "qwen99")
    with pytest.raises(ConfigError, match=tmp_path.name):
        load_format(str(tmp_path), None)


CALL = '<tool_call>\n{"name": "run", "arguments": {}}\n</tool_call>'
RAN = [ToolCall("run", {})]


def served(formats, name, written, ending=None, **fields):
    """What an agent gets when the model writes that, and the engine says that it ended so."""
    format, tokenizer = formats[name]
    asked, reply = talk(user("Hi"), **fields), tokenizer.encode(written + ("" if ending else "<|im_end|>"))
    reply = shown(format, reply, ending or {"finish_reason": "stop"}, asked)
    return format.parse(format.render(asked), reply, asked)


@pytest.mark.parametrize("name", ["template", "family"])
@pytest.mark.parametrize("thought", ["", "<think>\nHm.\n</think>\n\n", "<think>\n\n</think>\n\n"])
@pytest.mark.parametrize(
    "text, fields",
    [
        ("  Indented.\n\n", {}),
        (f"I will look.\n{CALL}\nThen I report.", {}),
        (CALL, {}),
        ('So.\n<tool_call>{"name": "run", oops</tool_call> And on.', {"tools": TOOLS}),
        (f'{CALL}\n<tool_call>\n{{"name": "ru', {"tools": TOOLS}),
    ],
)
def test_text_that_is_not_served_as_calls_reaches_the_agent_as_written(formats, name, thought, text, fields):
    content, reasoning, calls = served(formats, name, thought + text, **fields)
    assert (content, reasoning or None, calls) == (text, "Hm." if "Hm." in thought else None, [])


@pytest.mark.parametrize("name", ["template", "family"])
@pytest.mark.parametrize(
    "written, stop, text, fields, wanted",
    [
        ("One twofold", "wo", "One t", {}, Parsed("One t", None, [])),
        ("One twofold", "wo", "One two", {"include_stop_str_in_output": True}, Parsed("One two", None, [])),
        ("One twofold", "wo", "One t", {"no_stop_trim": True}, Parsed("One t", None, [])),
        ("\U00020bb7 a; b;", ";", "\U00020bb7 a; b", {"min_tokens": 7}, Parsed("\U00020bb7 a; b", None, [])),
        ("<think>\nFirst END", " END", "<think>\nFirst", {}, Parsed("", "First", [])),
        (CALL, "</tool_call>", CALL[:-12], {"tools": TOOLS}, Parsed("", None, RAN)),
    ],
)
def test_a_stop_string_is_cut_where_the_engine_cut_it(formats, name, written, stop, text, fields, wanted):
    ending = {"finish_reason": "stop", "stop_reason": stop, "text": text}
    content, reasoning, calls = served(formats, name, written, ending, **fields)
    assert (content, reasoning and reasoning.strip(), calls) == wanted


@pytest.mark.parametrize("name", ["template", "family"])
def test_special_and_stop_tokens_show_as_they_do_in_chat(formats, name):
    assert served(formats, name, "A<|im_start|>B").content == "AB"
    assert served(formats, name, "A<|im_start|>B", tools=TOOLS).content == "AB"
    assert served(formats, name, "A<|im_start|>B", skip_special_tokens=False).content == "A<|im_start|>B"
    assert served(formats, name, "A<|im_end|>B", {"finish_reason": "length"}, ignore_eos=True).content == "AB"
    ending = {"finish_reason": "stop", "matched_stop": formats[name][1].encode(".")[0], "text": "Done"}
    assert served(formats, name, "Done.", ending).content == "Done"


@pytest.mark.parametrize("name", ["template", "family"])
def test_text_after_a_call_is_dropped_as_both_engines_drop_it(formats, name):
    assert served(formats, name, f"Look.\n{CALL}\nThen.", tools=TOOLS) == Parsed("Look.", None, RAN)


def test_a_family_keeps_the_gap_after_reasoning_if_its_own_parser_does(variant):
    formats = {"qwen3.5": variant(None, "qwen3.5", "vision_start", "vision_end", "image_pad", "video_pad")}
    fields = {"chat_template_kwargs": {"enable_thinking": True}}
    assert served(formats, "qwen3.5", "Hm.\n</think>\n\nYes. ", **fields) == Parsed("\n\nYes. ", "Hm.", [])


@pytest.mark.parametrize("name", ["template", "family"])
def test_with_ignore_eos_a_reply_counts_past_the_end_of_its_turn(formats, name):
    format, tokenizer = formats[name]
    cut, shows = {"finish_reason": "length"}, {"ignore_eos": True, "skip_special_tokens": False}
    assert served(formats, name, "A<|im_end|>B<|im_end|>", cut, **shows).content == "A<|im_end|>B<|im_end|>"
    late = 'A<|im_end|><tool_call>\n{"name": "run", "arguments": {}}\n</tool_call>'
    assert [each.name for each in served(formats, name, late, cut, ignore_eos=True, tools=TOOLS).calls] == [
        "run"
    ]

    prompt, reply = format.render(talk(user("Hi"))), tokenizer.encode("A<|im_end|>B")
    joined = format.extend(prompt, reply, talk(user("Hi"), assistant("AB"), user("More")))
    assert "A<|im_end|>B<|im_end|>\n<|im_start|>user\nMore" in tokenizer.decode(joined)


def test_a_family_can_keep_special_tokens_as_text_while_other_threads_tokenise(formats):
    format, tokenizer = formats["family"]
    text = "A<|im_end|><think>B " * 2000
    wanted = [tokenizer.encode(text, split_special_tokens=split) for split in (False, True)]

    def tokenise(split):
        encode = partial(format._tokenizer.encode, text, add_special_tokens=True, split_special_tokens=split)
        return all(encode() == wanted[split] for _ in range(20))

    with ThreadPoolExecutor(2) as pool:
        assert all(pool.map(tokenise, (False, True), timeout=60))
