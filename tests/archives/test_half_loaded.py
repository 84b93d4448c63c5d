"""A load that release 0.3.0 had left to the background is finished after the upgrade, with nothing lost."""

import json
import tarfile

import pytest

from rollbook import Rollbook
from tests.archives.half_loaded import ROWS, STORED, digests, upload
from tests.archives.support import checkpoint, listing, rollbook
from tests.support.cluster import running_cluster
from tests.support.http import bearer, fetch


@pytest.mark.parametrize("source", ["gone", "there"])  # In this order, since the bucket is shared.
def test_a_run_that_was_restored_from_a_half_loaded_checkpoint_goes_on_whole(tmp_path, upstream, source):
    with tarfile.open(STORED) as tar:
        tar.extractall(tmp_path, filter="data")
    settings = (tmp_path / "settings").read_text().replace("$folder", str(tmp_path))
    (tmp_path / "run/rollbook.toml").write_text(settings)
    expected = json.loads((tmp_path / "expected.json").read_text())
    if source == "there":
        upload(tmp_path / "archive")
    with running_cluster(tmp_path / "run", hosts=1, workers=1, upstreams=[upstream.url]) as cluster:
        book = Rollbook.from_dir(cluster.dir)
        if source == "gone":
            for path in "/v1/calls", ROWS, "/v1/checkpoints/early/calls":
                answer = fetch("GET", cluster.next_worker() + path, None, bearer(cluster.token))
                assert answer.error == (503, "still_loading")
            assert cluster.request("DELETE", "/v1/checkpoints/first").error == (409, "still_loading")
            book.load("first", tmp_path / "archive")
        assert digests(cluster) == expected["rows"]
        assert len(book.endings()) == expected["ended"]
        checkpoint(book, "next")
        for name in "early", "next":
            ids = {row["id"] for row in listing(cluster, f"/v1/checkpoints/{name}/calls")}
            assert ids == {*expected["rows"], expected["later"]}
            book.save(name, tmp_path / "again")
        rollbook("verify", "--dir", cluster.dir)
