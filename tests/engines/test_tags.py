"""The search for tags passes over most of a text, and must find what its patterns would."""

import random
import re

from rollbook.engines.workarounds.unwritten_tokens import TAGS, _tags_in

PARTS = [bytes([each]) for each in b'<>[]/ "\\\t_~']
PARTS += [b"gMASK", b"e~", b"INST", b"x" * 31, b"A" * 15, b"\xc3\xa9"]


async def test_every_tag_is_found():
    rng, found = random.Random(0), 0
    for _ in range(2000):
        text = b"".join(rng.choices(PARTS, k=60))
        wanted = {tag for pattern in TAGS for tag in re.findall(pattern.encode(), text)}
        tags = await _tags_in(text)
        assert wanted <= tags and all(tag in text for tag in tags)
        found += len(wanted)
    assert found > 500
