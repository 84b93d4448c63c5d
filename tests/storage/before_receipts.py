"""Writes `before_receipts.tar.xz`, as `before_proofs.py` does, in frame format 10 and archive format 9.

Run it from the repository's root as a module, with the `src` of 0bd8f45d first on `PYTHONPATH`.
"""

from pathlib import Path

from rollbook.core.shard.storage import frames
from tests.storage.before_proofs import write

STORED = Path(__file__).with_suffix(".tar.xz")

if __name__ == "__main__":
    assert frames.FORMAT == 10
    write(STORED, agents=6)
