"""The quick encoder gives the tokens that the engine's own tokenizer would, or is not used."""

import json
import random
from types import SimpleNamespace

import pytest
from tokenizers import Tokenizer

from rollbook.engines.rendering import encoding
from rollbook.engines.rendering.encoding import Encoder
from tests.engines.formats import SMOL

CONTRACTION = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)"
SPACES = r"\s*[\r\n]+|\s+(?!\S)|\s+"
UPPER, LOWER = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]"
LEAD, SIGNS = r"[^\r\n\p{L}\p{N}]?", r" ?[^\s\p{L}\p{N}]+[\r\n]*"
SPLITS = {
    "single digits": [rf"{CONTRACTION}|{LEAD}\p{{L}}+|\p{{N}}|{SIGNS}|{SPACES}"],
    "three digits": [rf"{CONTRACTION}|{LEAD}\p{{L}}+|\p{{N}}{{1,3}}|{SIGNS}|{SPACES}"],
    "by case": [
        rf"{LEAD}{UPPER}*{LOWER}+{CONTRACTION}?|{LEAD}{UPPER}+{LOWER}*|\p{{N}}{{1,3}}|{SIGNS}|{SPACES}"
    ],
    "in steps": [
        r"\p{N}{1,3}",
        "[\u4e00-\u9fa5\u3040-\u309f\u30a0-\u30ff]+",
        rf"{LEAD}[\p{{L}}\p{{M}}]+| ?[\p{{P}}\p{{S}}]+[\r\n]*|{SPACES}",
    ],
}
PIECES = [
    *(
        "the",
        "camelCase",
        "'s",
        "'S",
        "'\u017f",
        " ",
        "   ",
        "\n",
        "\r\n",
        "\t",
        "12345",
        "_",
        "/",
        "...",
        "中文",
    ),
    *("<|im_end|>", "<|im_", "é", "e\u0301", "\u00a0", "\x85", "\x1c", "\x04", "\u00b2", "😀", "=" * 70),
]


@pytest.fixture(scope="module")
def smol():
    return json.loads(Tokenizer.from_pretrained(SMOL).to_str())


def split_by(spec, patterns):
    steps = [
        {"type": "Split", "pattern": {"Regex": each}, "behavior": "Isolated", "invert": False}
        for each in patterns
    ]
    steps.append({"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False, "use_regex": False})
    return spec | {
        "normalizer": {"type": "NFC"},
        "pre_tokenizer": {"type": "Sequence", "pretokenizers": steps},
    }


def texts(count):
    rng = random.Random(0)
    for _ in range(count):
        odd = [chr(rng.randrange(top)) for top in (32, 128, 0x800, 0xD800)] + [
            chr(rng.randrange(2**16, 2**20))
        ]
        yield "".join(rng.choices(PIECES + odd * 3, k=rng.choice([0, 1, 5, 30, 300])))


def assert_alike(encoder, backend, count=1500):
    for text in texts(count):
        assert encoder.encode(text) == backend.encode(text, add_special_tokens=False).ids, ascii(text)


@pytest.mark.parametrize("split", [None, *SPLITS])
def test_usual_tokenizers_are_quick_and_give_the_same_tokens(smol, split):
    backend = Tokenizer.from_str(json.dumps(split_by(smol, SPLITS[split]) if split else smol))
    encoder = Encoder(backend)
    assert encoder.quick
    assert_alike(encoder, backend)


@pytest.mark.parametrize("flag", ["lstrip", "rstrip", "single_word", "normalized"])
def test_added_tokens_are_found_as_the_tokenizer_finds_them(smol, flag):
    added = [token | {flag: True} for token in smol["added_tokens"]]
    backend = Tokenizer.from_str(json.dumps(smol | {"added_tokens": added}))
    assert_alike(Encoder(backend), backend)


def test_a_tokenizer_that_the_quick_library_cannot_read_still_works(smol):
    backend = Tokenizer.from_str(json.dumps(smol | {"pre_tokenizer": {"type": "UnicodeScripts"}}))
    encoder = Encoder(backend)
    assert not encoder.quick
    assert_alike(encoder, backend, 20)


def test_a_tokenizer_that_it_reads_wrongly_is_not_left_to_it(smol, monkeypatch):
    other = encoding.fastokens.Tokenizer.from_json_str(json.dumps(split_by(smol, SPLITS["three digits"])))
    monkeypatch.setattr(encoding.fastokens, "Tokenizer", SimpleNamespace(from_json_str=lambda _: other))
    backend = Tokenizer.from_str(json.dumps(smol))
    assert_alike(Encoder(backend), backend, 20)


def test_a_text_that_it_refuses_is_still_encoded(smol):
    backend = Tokenizer.from_str(json.dumps(smol))
    encoder = Encoder(backend)
    encoder.quick = SimpleNamespace(encode=lambda _: int("refused"))
    assert_alike(encoder, backend, 20)


def test_any_tokens_decode_as_the_tokenizer_decodes_them(smol):
    """They may end inside a character, or lie past the vocabulary."""
    backend, rng = Tokenizer.from_str(json.dumps(smol)), random.Random(0)
    backend.add_tokens(["<think>", "é Ġ"])
    backend.add_special_tokens(["<\uff5cend▁\uff5c>"])
    encoder, size = Encoder(backend), backend.get_vocab_size()
    for _ in range(3000):
        ids = [
            rng.choice(each)
            for each in rng.choices([range(300), range(size), range(size - 3, size + 3)], k=8)
        ]
        for skip in False, True:
            assert encoder.decode(ids, skip_special_tokens=skip) == backend.decode(ids, skip)
