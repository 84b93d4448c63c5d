"""A sieve passes no request that the search behind it would have stopped."""

import random

from rollbook.engines.workarounds import spelled_tokens as guard
from rollbook.wire.sieve import Sieve

SPELLED = r'< > | [ ] / ~ ! b e~[ gMASK INST _ s " \ \u \U 003 c E fF5 think'
PIECES = [*SPELLED.split(), "\uff5c", " ", "x" * 40]


def texts():
    rng = random.Random(1)
    return ["".join(rng.choices(PIECES, k=rng.randint(1, 30))).encode() for _ in range(30_000)]


def test_the_first_sieve_catches_just_the_texts_with_a_tag_or_an_escape():
    found = {
        text: any(each.search(text) for each in (guard._ESCAPED, *guard._TAGS_IN_JSON)) for text in texts()
    }
    assert {text: guard._ANY_TAG.catches(text) for text in found} == found
    assert 1000 < sum(found.values()) < len(found) - 1000


def test_a_models_sieve_catches_each_text_that_may_have_its_tags():
    controls = guard._Controls({"<s>", "[INST]", "]~b]"}, {"<think>", "[e~["})
    patterns = guard._patterns(frozenset(controls.tags))
    matching = [text for text in texts() if any(each.search(text) for each in patterns)]
    assert all(map(guard._ANY_ESCAPE.catches, filter(guard._ESCAPED.search, texts())))
    sieve = guard._sieve_for(frozenset(controls.tags))
    assert len(matching) > 1000
    assert all(map(sieve.catches, matching))
    assert not sieve.catches(b"<div>[INFO]</div>")


def test_a_sieve_catches_what_it_has_too_many_words_or_near_misses_to_judge():
    assert Sieve(*(b"<%d>" % each for each in range(300))).catches(b"a <299>")
    assert guard._ANY_TAG.catches(b"a < b " * 100 + b"<s>")
