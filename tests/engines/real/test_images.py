"""Images from a real vLLM to a real TRL, with SmolVLM-256M-Instruct. Run scripts/test-trainers first."""

import json
import shutil
from pathlib import Path

import pytest
from huggingface_hub import snapshot_download

from tests.engines.real.servers import running
from tests.engines.real.support import MARKS
from tests.support.cluster import running_cluster
from tests.trainers.jobs import PROGRAMS, Job

pytestmark = [*MARKS, pytest.mark.xdist_group("images")]
SIDE = 512
"""An image is then one tile. The model's own setting would make 17."""


def sized(folder, side):
    files = snapshot_download(
        "HuggingFaceTB/SmolVLM-256M-Instruct",
        allow_patterns=["*.json", "*.safetensors"],
        ignore_patterns="onnx/*",
    )
    shutil.copytree(files, folder, copy_function=lambda file, to: Path(to).symlink_to(file))
    settings = json.loads((file := folder / "preprocessor_config.json").read_text())
    file.unlink()
    file.write_text(json.dumps(settings | {"size": {"longest_edge": side}}))
    return folder


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    folder = tmp_path_factory.mktemp("images")
    options = "--enable-scale-out", "--max-model-len=2048", '--limit-mm-per-prompt={"image":3}'
    with running(
        folder, "vllm", *options, "--skip-mm-profiling", model=sized(folder / "model", SIDE)
    ) as root:
        yield root, folder / "model"


def test_trl_scores_each_token_as_the_engine_did_and_stops_at_another_count(server, tmp_path):
    root, model = server
    with running_cluster(tmp_path / "run", hosts=1, workers=1, upstreams=[f"{root}/v1"]) as cluster:
        job = Job(tmp_path, cluster, root, "trl", 1)
        try:
            job.start("python", PROGRAMS / "trl_images.py", cluster.dir, model)
            job.wait()
            job.start("python", PROGRAMS / "trl_images.py", cluster.dir, sized(tmp_path / "larger", 2 * SIDE))
            job.wait(status=1)
        finally:
            job.kill()
    assert "and the trainer's processor gives them" in job.log()
    rows = job.notes(0, "scored")
    assert len(rows) == 2 and all(row["images"] >= 3 and row["samples"] >= 2 for row in rows)
    for row in rows:
        assert row["trainers"] == pytest.approx(row["engines"], abs=0.02) and len(row["engines"]) >= 3
