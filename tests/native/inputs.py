"""Seeded JSON that is nearly always sound, with every kind of escape at every place in a block."""

SOUND = [
    *(b"\\" + bytes([letter]) for letter in b'"\\/bfnrt'),
    *(b"\\u" + code for code in b"0000 001f 0022 005C 007f 0080 07Ff 0800 d7ff E000 ffff 2028 00a0".split()),
    *(rb"\ud83d\ude00", rb"\uD800\uDC00", rb"\udbff\udfff", rb"\\u0041", rb"\\\"", b" ", b"\x7f", b"],{"),
    *(each.encode() for each in "\x80\u07ff\u0800\ud7ff\ue000\uffff\U00010000\U0010ffff→é\u3000\x85"),
]
SURROGATES = [rb"\ud83d", rb"\ude00", rb"\ud83d\u0041", rb"\ud83d\ud83d", rb"\udbff\ue000", b"\xed\xa0\x80"]
BROKEN = [
    *(b"\\", rb"\x", rb"\u", rb"\u12", rb"\u00g0", rb"\U0041", b"\\\x00", b"\x00", b"\x1f", b"\n", b'"'),
    *(b"\x80", b"\xc0\x80", b"\xc1\xbf", b"\xc2", b"\xe0\x9f\xbf", b"\xe2\x86", b"\xf0\x8f\xbf\xbf"),
    *(b"\xf0\x9f\x98", b"\xf4\x90\x80\x80", b"\xf5\x80\x80\x80", b"\xff", b",", b"]", b"}", b"[", b"{", b":"),
]
NUMBERS = b"0 1 7 42 50256 151643 9999999 12345678 999999999 4294967295".split()
NOT_IDS = b"4294967296 9999999999 18446744073709551617 00 01 -1 1.0 1e3 /1 1: null".split()


def string(rng, odd=()):
    longest = rng.choice([1, 4, 20, 70, 200])
    pieces = [b"x" * rng.randrange(longest) + rng.choice(SOUND) for _ in range(rng.choice([0, 1, 3, 12, 40]))]
    if odd:
        pieces.insert(rng.randint(0, len(pieces)), rng.choice(odd))
    return b'"%b"' % b"".join(pieces)


def value(rng, levels):
    space, kind = rng.choice([b"", b"", b" ", b"\r\n\t"]), rng.randrange(5 if levels else 3)
    if kind == 0:
        return space + rng.choice([b"null", b"true", b"false", b"-1.5e3", *NUMBERS]) + space
    if kind < 3:
        return space + string(rng, SURROGATES + BROKEN if rng.random() < 0.03 else ()) + space
    inner = [value(rng, levels - 1) for _ in range(rng.randrange(4))]
    if kind == 3:
        return b"[%b%b]" % (space, b",".join(inner))
    keys = rng.sample([b'"a"', b'"b"', b'"content"', b'""', b'"\\u0061"', string(rng)], len(inner))
    return b"{%b%b}" % (
        space,
        b",".join(b"%b%b:%b" % (k, space, v) for k, v in zip(keys, inner, strict=True)),
    )


def case(rng):
    """An argument for `reference.compare`."""
    if rng.random() < 0.2:
        numbers = rng.choices(NUMBERS, k=rng.randrange(40)) + rng.choices(NOT_IDS, k=rng.random() < 0.3)
        text = b"".join(each + b"," for each in rng.sample(numbers, len(numbers)))
    else:
        text = b",".join(value(rng, 3) for _ in range(rng.randint(1, 3))) + b"]" + b" " * rng.randrange(200)
    if rng.random() < 0.3:
        at = rng.randint(0, len(text))
        text = text[:at] + rng.choice([b"", rng.choice(BROKEN) + text[at + rng.randrange(2) :]])
    skipped = rng.randrange(4)
    levels, values = rng.choice([15, 15, rng.randrange(5)]), rng.choice([255, 255, rng.randrange(12)])
    return bytes([skipped, levels, values, rng.randrange(80)]) + b"[" * skipped + text
