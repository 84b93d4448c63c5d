"""What the cheap agents and model say, and a tokenizer for it. All of it is the same on every machine."""

import json
import random
from functools import cache
from itertools import accumulate

REPLY_TOKENS = 300
_rng = random.Random(0)
_SYLLABLES = [a + b + c for a in "bcdfghlmnprstvw" for b in "aeiou" for c in ("", *"dlnrst")]
_NAMES = ["".join(_rng.choices(_SYLLABLES, k=1 + number % 3)) for number in range(20_000)]
_ZIPF = [*accumulate(1 / rank for rank in range(10, len(_NAMES) + 10))]
_LINES = (
    "def {}({}, {}):\n",
    '    {} = {}["{}"]\n',
    "    return {}.{}({})\n",
    "    if {}_{} < {}:\n",
    "src/{}/{}.py:41: {}\n",
    "\t# {}: {} → {}\n",
    "The {} of {} is not {}.\n",
)
SAID = " " + " ".join(_rng.choices(_NAMES[:300:3], k=REPLY_TOKENS - 40))
"""Every reply is a stamp, and then this."""
ARGUMENTS = '{"command": "pytest -x"}'
_PARAMETERS = {"type": "object", "properties": {"command": {"type": "string"}}, "required": ["command"]}
TOOLS = [
    {"type": "function", "function": {"name": name, "description": SAID[:400], "parameters": _PARAMETERS}}
    for name in ("bash", "read", "write", "edit", "search", "submit")
]
END = "<|im_end|>"
_SPLIT = r"[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"


def spelled(value):
    return json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode()


TOOL_CALL = b',"tool_calls":[{"id":"%%b","type":"function","function":%b}]' % spelled(
    {"name": "bash", "arguments": ARGUMENTS}
)


@cache
def lines():
    """About 3 MB of code and logs. As in real code, a few lines have tags."""
    rng = random.Random(1)
    shapes = rng.choices((*_LINES * 30, "<div>{} {} {}</div>\n"), k=100_000)
    return [shape.format(*rng.choices(_NAMES, cum_weights=_ZIPF, k=3)) for shape in shapes]


def write_tokenizer(folder):
    """With Qwen's control tokens, so that `renderers` takes it for that family."""
    from tokenizers import Regex, Tokenizer, decoders, models, pre_tokenizers, trainers

    tokenizer, byte_level = Tokenizer(models.BPE()), pre_tokenizers.ByteLevel
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [pre_tokenizers.Split(Regex(_SPLIT), "isolated"), byte_level(add_prefix_space=False, use_regex=False)]
    )
    tokenizer.decoder = decoders.ByteLevel()
    trainer = trainers.BpeTrainer(
        vocab_size=30_000, initial_alphabet=byte_level.alphabet(), show_progress=False
    )
    tokenizer.train_from_iterator(lines(), trainer)
    tokenizer.add_special_tokens(["<|endoftext|>", "<|im_start|>", END])
    tags = "think", "tool_call", "tool_response"
    tokenizer.add_tokens([f"<{slash}{tag}>" for tag in tags for slash in ("", "/")])
    folder.mkdir()
    tokenizer.save(str(folder / "tokenizer.json"))
    settings = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": END}
    (folder / "tokenizer_config.json").write_bytes(spelled(settings))
