"""SGLang's parsers and templates, with no model. Each line of input is a question, and gets one of output."""

import json
import sys
from types import SimpleNamespace

from sglang.srt.parser.conversation import chat_templates
from sglang.srt.parser.reasoning_parser import ReasoningParser


def parts(parser, text, opened=None, options=None):
    request = SimpleNamespace(chat_template_kwargs=options)
    return ReasoningParser(parser, False, opened, request).parse_non_stream(text)


def marks(parser):
    found = ReasoningParser(parser).detector
    return (
        found.think_start_token + found.think_start_self_label,
        found.think_end_token,
        found.tool_start_token,
    )


def stops(template):
    found = chat_templates[template].stop_str or []
    return [found] if isinstance(found, str) else found


for line in sys.stdin:
    name, *arguments = json.loads(line)
    print(json.dumps({"parts": parts, "marks": marks, "stops": stops}[name](*arguments)), flush=True)
