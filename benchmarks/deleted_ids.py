"""What the ids of deleted rollouts add to a load and to each save. They stay for as long as the run.

    python benchmarks/deleted_ids.py --ids 300000

It loads a checkpoint that has only so many such ids, and then saves a few more, each after some deletions.
"""

import argparse
import asyncio
import json
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

from week import cluster

from rollbook import Rollbook
from rollbook.archive import files
from rollbook.archive.parts import PART_TOMBSTONES
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.facts import Ended, SavedRollout
from rollbook.core.tally import Tally

random = Random(0)


def new_id() -> str:
    return f"job-0123abcd.{random.getrandbits(64):016x}.tmp"


async def write(location: Path, ids: int) -> None:
    store, parts = files.Archive(str(location)).store, list[files.Part]()
    for _ in range(0, ids, PART_TOMBSTONES):
        epochs = {new_id(): random.randint(1, 1000) for _ in range(PART_TOMBSTONES)}
        deleted = [
            SavedRollout(id, Ended(id, "finished", at, b""), [], deleted_in=at) for id, at in epochs.items()
        ]
        index = files.encode_index(deleted, ())
        await store.write(name := files.index_file(index), index)
        parts.append(files.Part(0, -1 - len(parts), name, {name: len(index)}, Tally()))
    record = Checkpoint("old", "committed", 1000, 1, id="old", committed_at=time.time())
    await store.write(files.manifest_file("old"), files.encode(files.Manifest(record, "old", 0, parts)))


@contextmanager
def timed(what: str) -> Iterator[dict[str, object]]:
    line: dict[str, object] = {"step": what}
    began = time.monotonic()
    yield line
    print(json.dumps(line | {"seconds": round(time.monotonic() - began, 2)}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ids", type=int, default=300_000)
    parser.add_argument("--saves", type=int, default=4)
    given, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        (archive := Path(folder, "archive")).mkdir()
        asyncio.run(write(archive, given.ids))
        with cluster(Path(folder), options) as directory:
            book = Rollbook.from_dir(directory)
            with timed("resume"):
                book.resume()
            for number in range(given.saves):
                book.delete_rollouts(book.cancel(new_id()).rollout for _ in range(100))
                while book.status().archive.saving:  # type: ignore[union-attr]
                    time.sleep(0.1)
                with timed("commit and save"), book.checkpoint(f"step-{number}", wait_saved=True):
                    pass
                book.keep_last(1, force=True)


if __name__ == "__main__":
    main()
