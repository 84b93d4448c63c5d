"""examples/training_loop.py, run as its docstring says."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from rollbook import Rollbook
from tests.support.cluster import ROLLBOOK, running_cluster

EXAMPLE = Path(__file__).parents[2] / "examples" / "training_loop.py"
ROLLOUTS = 8
"""In each step."""


def train(cluster, *options, status=0):
    done = subprocess.run([sys.executable, EXAMPLE, cluster.dir, *options], capture_output=True, text=True)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout.splitlines()


def samples(cluster):
    """All but the calls' ids, which are never the same twice."""
    return sorted(
        (
            (sample.rollout, sample.state, sample.metadata),
            [array.tolist() for array in (sample.token_ids, sample.loss_mask, sample.logprobs)],
            [(span.start, span.end, span.weight_version) for span in sample.spans],
        )
        for sample in Rollbook.from_dir(cluster.dir).all_samples()
    )


def test_a_run_that_crashes_twice_ends_as_one_that_never_did(tmp_path):
    with running_cluster(tmp_path / "steady", workers=1) as cluster:
        result, expected = train(cluster, "--keep-all")[-1], samples(cluster)
    assert len(expected) == 24
    assert all([version for *_, version in spans] == [about[0][4]] * 4 for about, _, spans in expected)

    with running_cluster(tmp_path / "crashing", workers=1) as cluster:
        assert train(cluster, "--keep-all", "--crash-in-step=2", status=-signal.SIGKILL)[-1] == "crashing"
        assert (
            train(cluster, "--keep-all", "--crash-in-step=3", status=-signal.SIGKILL)[0]
            == "restored step-2.2 as timeline 3"
        )
        lines = train(cluster, "--keep-all")
        assert (lines[0], lines[-1]) == ("restored step-3.3 as timeline 4", result)
        assert samples(cluster) == expected

    with running_cluster(tmp_path / "deleting", workers=1) as cluster:
        assert train(cluster, "--crash-in-step=2", status=-signal.SIGKILL)[-1] == "crashing"
        assert train(cluster)[-1] == result
        assert samples(cluster) == []
        kept = [each.name for each in Rollbook.from_dir(cluster.dir).checkpoints()]
        assert kept == sorted(file.stem for file in (cluster.dir / "snapshots").iterdir())
        assert kept == ["step-2.3", "step-3.3"]

    with running_cluster(tmp_path / "unsnapped", workers=1) as cluster:
        options = "--crash-in-step=2", f"--fail-snapshots={ROLLOUTS - 1}"
        for _ in range(2):
            assert train(cluster, *options, status=-signal.SIGKILL)[-1] == "crashing"
        lines = train(cluster)
        assert any(line.endswith("starts again") for line in lines)
        assert lines[-1] == result


def test_it_resumes_after_the_recipe_for_a_full_disk_and_from_an_archive(tmp_path):
    manual = (EXAMPLE.parents[1] / "docs/operations/failures.md").read_text()
    recipe = re.search(r"## Full disks.*?```sh\n(.*?)```", manual, re.DOTALL)[1]
    (tmp_path / "snapshot-sandboxes").symlink_to("/bin/true")
    path = os.environ | {"PATH": f"{Path(ROLLBOOK).parent}:{os.environ['PATH']}"}
    with running_cluster(tmp_path / "steady", hosts=1, workers=1) as cluster:
        result = train(cluster)[-1]
    with running_cluster(tmp_path / "run1", hosts=1, workers=1) as cluster:
        book = Rollbook.from_dir(cluster.dir)
        train(cluster, "--keep-all", "--crash-in-step=2", status=-signal.SIGKILL)
        subprocess.run(["sh", "-ec", recipe], cwd=tmp_path, env=path, check=True, timeout=60)
        assert [each.name for each in book.checkpoints()] == ["step-2.2"]
        with book.checkpoint("an-operators"):
            pass
        book.save("step-2.2", tmp_path / "archive")
        book.delete_checkpoints(["step-2.2"])
        book.load("step-2.2", tmp_path / "archive")
        lines = train(cluster)
        assert (lines[0], lines[-1]) == ("restored step-2.2 as timeline 3", result)
        assert book.get_checkpoint("an-operators").state == "committed"


def test_it_starts_after_a_trainer_that_died_in_its_first_checkpoint(tmp_path):
    with running_cluster(tmp_path / "run", hosts=1, workers=1) as cluster:
        Rollbook.from_dir(cluster.dir).prepare("start")
        assert train(cluster)[-1].startswith("weights")
