import random

from blake3 import blake3

from rollbook.core.basis import DIGEST_BYTES
from rollbook.wire.hashed import Hashed, LastPrompt


def test_a_prompt_that_grew_and_forked_has_the_digests_of_its_text():
    rng, grown = random.Random(0), [Hashed(), Hashed(b"1," * 40_000)]
    for _ in range(200):
        hashed = rng.choice(grown).plus(rng.randbytes(rng.choice([0, 1, 2**15 - 1, 2**15, 70_000])))
        text = hashed.text
        sizes = {0, len(text), len(text) // 2**15 * 2**15, *rng.choices(range(len(text) + 1), k=3)}
        assert hashed.digests(sizes)[1] == {size: blake3(text[:size]).digest(DIGEST_BYTES) for size in sizes}
        assert hashed.whole().update(b"7,").digest() == blake3(text + b"7,").digest()
        grown.append(hashed)


def test_what_is_known_of_the_last_prompt_changes_no_digest():
    rng, last, text = random.Random(0), LastPrompt(), b""
    for _ in range(1000):
        before, at = len(text), rng.randint(0, len(text))
        text = rng.choice([text, text, text, text[:at], text[:at] + b"?" + text[at + 1 :]])
        text += rng.randbytes(rng.choice([0, 1, -len(text) % 8192, 8192, 20_000]))
        kept = max(0, len(text) - rng.choice([0, 80]))
        sizes = [len(text), kept, min(len(text), rng.choice([before, before, at]))]
        running, digests = last.digests(text, sizes, kept)
        assert digests == {size: blake3(text[:size]).digest(DIGEST_BYTES) for size in sizes}
        assert running.update(b"7,").digest() == blake3(text + b"7,").digest()


def test_a_prompt_that_goes_on_from_the_last_is_hashed_only_from_near_its_end(monkeypatch):
    last, text = LastPrompt(), random.Random(0).randbytes(100_000)
    last.digests(text[:90_000], [90_000], 90_000)
    monkeypatch.setattr("rollbook.wire.hashed.blake3", None)
    assert last.digests(text, [90_000, 100_000], 100_000)[0].digest() == blake3(text).digest()
