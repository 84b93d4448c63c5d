"""Small tokenizers with real templates."""

import pytest
from transformers import AutoTokenizer

from rollbook.engines.forms.engine_tokens import Conversation
from rollbook.engines.rendering.loading import load_format
from rollbook.wire.parsing.jsontext import dumps_for_tokenizer
from tests.engines.support import SMOL

TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {"type": "object"}}}]
MEDIA = "vision_start", "vision_end", "image_pad", "video_pad"
SYSTEM = {"role": "system", "content": "Be brief."}
# Consecutive tool results share one turn, which is where a join most easily goes wrong.
WITH_TOOLS = """\
{% if tools %}<|im_start|>system
{{ tools | tojson }}<|im_end|>
{% endif %}{% for m in messages %}{% if m.role == 'tool' %}\
{% if loop.previtem.role != 'tool' %}<|im_start|>user{% endif %}

<tool_response>{{ m.content }}</tool_response>\
{% if loop.last or loop.nextitem.role != 'tool' %}<|im_end|>
{% endif %}{% else %}<|im_start|>{{ m.role }}
{{ m.content }}{% for c in m.tool_calls %}CALL{% endfor %}<|im_end|>
{% endif %}{% endfor %}<|im_start|>assistant
{% if think %}<think>
{% endif %}"""
HERMES = (
    '<tool_call>{"name": "{{ c.function.name }}", "arguments": {{ c.function.arguments|tojson }}}</tool_call>'
)


@pytest.fixture(scope="module")
def variant(tmp_path_factory):
    """SmolLM2's vocabulary with Qwen's tags added, and another template."""

    def make(template, renderer=None, *markers, tags=()):
        tokenizer, folder = AutoTokenizer.from_pretrained(SMOL), tmp_path_factory.mktemp("tokenizer")
        tokenizer.add_tokens(list(tags), special_tokens=True)
        names = ("think", "tool_call", "tool_response")
        tokenizer.add_tokens([f"<{slash}{tag}>" for tag in names for slash in ("", "/")])
        tokenizer.add_tokens([f"<|{marker}|>" for marker in markers], special_tokens=True)
        tokenizer.chat_template, tokenizer.unk_token = template, None  # Qwen has no unknown token.
        tokenizer.save_pretrained(folder)
        return load_format(str(folder), renderer), tokenizer

    return make


@pytest.fixture(scope="module")
def formats(variant):
    return {
        "smol": (load_format(SMOL, None), AutoTokenizer.from_pretrained(SMOL)),
        "template": variant(WITH_TOOLS.replace("CALL", HERMES)),
        "family": variant(None, "qwen3"),
    }


def talk(*messages, **fields):
    return Conversation(dumps_for_tokenizer({"messages": messages, **fields})[1])
