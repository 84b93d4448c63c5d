"""Writes `before_bases.xz`: the frames of random transcripts, and the verdicts that their checkpoints gave.

Run it from the repository's root as a module, with the `src` of 9df90515 in `PYTHONPATH`.
It leaves out the transcripts in which a restore changed that release's own verdicts.
"""

import lzma
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from msgspec import msgpack

from rollbook.core.shard.storage import frames
from tests.core.transcripts import Transcript

STORED = Path(__file__).with_suffix(".xz")


def played(seed):
    with patch.object(frames, "encode", wraps=frames.encode) as encode:
        (transcript := Transcript("ledger", seed)).play()
    log = [frames.encode(*call.args) for call in encode.call_args_list if call.args[-1]]
    return log, [(at.timeline, at.epoch, found) for at, (found, *_) in transcript.checkpoints.items()]


if __name__ == "__main__":
    assert frames.FORMAT == 8
    stories = []
    for seed in range(300):
        with suppress(AssertionError):
            stories.append(played(seed))
    STORED.write_bytes(lzma.compress(msgpack.encode(stories)))
