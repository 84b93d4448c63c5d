"""Writes `half_loaded.tar.xz`: a host that release 0.3.0 left in the middle of a load, and its archive.

That release answered a load once the live rollouts were in. The run was restored from `first`, served a call
and committed `early`. Run this from the repository's root as a module, with the source of commit 55e4f30f
first on `PYTHONPATH`.
"""

import asyncio
import json
import os
import tarfile
import tempfile
from pathlib import Path
from zlib import crc32

from rollbook.archive.stores import open_store
from rollbook.core.shard.state.summary import BLOCK_ROLLOUTS
from tests.archives.support import checkpoint, client, files, listing, moved
from tests.support.cluster import running_cluster
from tests.support.s3 import running_s3
from tests.support.scene import Scene
from tests.support.upstream import running_upstream

STORED = Path(__file__).with_suffix(".tar.xz")
LOCATION = "s3://runs/half-loaded"
ROWS = "/v1/checkpoints/first/calls?include=reply,tokens"


def digests(cluster):
    kept = "rollout", "parent", "reply", "prompt_token_ids", "token_ids"
    return {
        row["id"]: crc32(json.dumps([row[key] for key in kept]).encode()) for row in listing(cluster, ROWS)
    }


def upload(archive):
    for file in files(archive):
        asyncio.run(open_store(LOCATION).write(str(file.relative_to(archive)), file.read_bytes()))


def write(root, upstream):
    with running_cluster(root / "old", hosts=1, workers=1, upstreams=[upstream.url]) as cluster:
        old = Scene(cluster, upstream)
        for agent in (ended := old.agents(3 * BLOCK_ROLLOUTS)):
            agent.tell("finish", last_call=agent.turn()).ok()
        (live := old.agent()).turn()
        checkpoint(client(old), "first")
        client(old).save("first", root / "archive")
        expected = {"rows": digests(cluster), "ended": len(ended)}
    upload(root / "archive")
    pack = max(files(root / "archive", "data/*.pack"), key=lambda file: file.stat().st_size)
    asyncio.run(
        open_store(LOCATION).write(f"data/{pack.name}", bytes(pack.stat().st_size))
    )  # It sticks here.
    with running_cluster(root / "run", hosts=1, workers=1, upstreams=[upstream.url]) as cluster:
        book = client(new := Scene(cluster, upstream))
        assert book.load("first", LOCATION, whole=False).loading
        book.restore("first")
        expected["later"] = moved(live, new).turn()
        checkpoint(book, "early")
    (root / "expected.json").write_text(json.dumps(expected))
    (root / "settings").write_text((root / "run/rollbook.toml").read_text().replace(str(root), "$folder"))
    with tarfile.open(STORED, "w:xz") as tar:
        for file in sorted(root.rglob("*")):
            name = file.relative_to(root)
            is_stored = (
                name.parts[0] != "run"
                or ("ledger" in name.parts and file.suffix == ".log")
                or file.suffix == ".db"
            )
            if file.is_file() and is_stored and not name.parts[0].startswith(("old", "run.")):
                tar.add(file, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, running_s3() as settings, running_upstream() as model:
        os.environ.update(settings)
        write(Path(folder), model)
