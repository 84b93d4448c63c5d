import random

from blake3 import blake3

from rollbook.core.basis import DIGEST_BYTES
from rollbook.wire.hashed import Hashed


def test_a_prompt_that_grew_and_forked_has_the_digests_of_its_text():
    rng, grown = random.Random(0), [Hashed(), Hashed(b"1," * 40_000)]
    for _ in range(200):
        hashed = rng.choice(grown).plus(rng.randbytes(rng.choice([0, 1, 2**15 - 1, 2**15, 70_000])))
        text = hashed.text
        sizes = {0, len(text), len(text) // 2**15 * 2**15, *rng.choices(range(len(text) + 1), k=3)}
        assert hashed.digests(sizes)[1] == {size: blake3(text[:size]).digest(DIGEST_BYTES) for size in sizes}
        assert hashed.whole().update(b"7,").digest() == blake3(text + b"7,").digest()
        grown.append(hashed)
