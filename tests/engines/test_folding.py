"""Every family of `renderers` makes the same tokens when the middle of each long text is hidden from it."""

import inspect
import random
import re
import sys
from types import SimpleNamespace

import pytest
import renderers
from transformers import AutoTokenizer

from rollbook.engines.forms.engine_tokens import Conversation
from rollbook.engines.rendering import family, folding
from rollbook.engines.rendering.loading import load_format
from rollbook.wire.parsing.jsontext import dumps
from tests.engines.support import SMOL
from tests.wire.samples import assistant, call, result, user

TOOLS = [
    {"type": "function", "function": {"name": "run", "description": "d", "parameters": {"type": "object"}}}
]
PIECES = "the", " file", "\n", "\n\n", " ", "12", "中", "😀", "<", "{", '"', " return x"
MARKUP = "<think>", "</think>", "<tool_call>", "<|im_end|>", "<|end|>"
TAG = re.compile(
    r"\u3008\|EOS\|\u3009|</?[|\uff5c]?[\w▁:]+[|\uff5c]?>|\[gMASK\]|\]~!?b[\[\]]|\[e~\[|\uff5cDSML\uff5c"
)
renderers.base._populate_registry()


@pytest.fixture(scope="module")
def every_tag(tmp_path_factory):
    """SmolLM2's vocabulary, with each tag that the library's source has."""
    modules = [module for name, module in sys.modules.items() if name.startswith("renderers.")]
    source = "".join(f"{inspect.getsource(module)}{vars(module)}" for module in modules)
    source += "".join(f"<\uff5ctool▁output{s}▁{at}\uff5c>" for s in ("", "s") for at in ("begin", "end"))
    tokenizer, folder = AutoTokenizer.from_pretrained(SMOL), tmp_path_factory.mktemp("tokenizer")
    tokenizer.add_tokens(sorted(set(TAG.findall(source))), special_tokens=True)
    tokenizer.chat_template = tokenizer.unk_token = None
    tokenizer.save_pretrained(folder)
    return load_format(str(folder), "qwen3")._tokenizer


def story(format, seed, most_calls):
    """The tokens of each of four turns, joined to the last and rendered whole."""
    rng = random.Random(seed)

    def text():
        pieces = PIECES * 9 + MARKUP * (rng.random() < 0.3)
        return "".join(rng.choices(pieces, k=rng.choice([1, 20, 35, 40, 45, 300])))

    def asked():
        return Conversation(dumps({"messages": messages, "tools": TOOLS, "chat_template_kwargs": options}))

    options = rng.choice([{}, {"enable_thinking": False, "thinking": False}])
    messages = [{"role": "system", "content": text()}, user(text())]
    made = [prompt := format.render(asked())]
    for turn in range(4):
        calls = [
            call(f"c{turn}{n}", arguments=dumps({"a": text()}).decode())
            for n in range(rng.randint(0, most_calls))
        ]
        messages.append(assistant(said := text(), *calls) | rng.choice([{}, {"reasoning": text()}]))
        messages += [result(each["id"], text()) for each in calls] or [user(text())]
        reply = format.encode(said) + format.stop_ids[: rng.randrange(2)]
        made += [format.extend(prompt[-400:], reply, asked()), prompt := format.render(asked())]
    return made


@pytest.mark.parametrize("name", sorted(renderers.base.RENDERER_REGISTRY))
def test_folding_changes_no_token_of_a_family(every_tag, monkeypatch, name):
    harmony = SimpleNamespace(
        encode=lambda text, **_: format.encode(text),
        render_conversation=lambda _: format.encode("<|start|>system<|message|>Hi<|end|>" * 2),
    )
    monkeypatch.setattr("renderers.gpt_oss.load_harmony_encoding", lambda _: harmony)
    monkeypatch.setattr(family, "load_tokenizer", lambda _: every_tag)
    monkeypatch.setattr(family, "Encoder", lambda _: every_tag.encoder)
    format = load_format("", name)
    most_calls = 1 if name == "llama-3" else 2
    folded = [story(format, seed, most_calls) for seed in range(10)]
    monkeypatch.setattr(family, "Folding", Unfolded)
    assert folded == [story(load_format("", name), seed, most_calls) for seed in range(10)]


class Unfolded(folding.Folding):
    """It gives true offsets too."""

    def encode(self, text, **how):
        return self._tokenizer.encode(text, **how)

    def __call__(self, text, **_):
        encoding = self._tokenizer._backend.encode(text, add_special_tokens=False)
        return {"input_ids": encoding.ids, "offset_mapping": encoding.offsets}
