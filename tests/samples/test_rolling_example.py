"""examples/rolling_checkpoints.py, run as its docstring says. It checks every sample itself."""

import importlib.util
import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from rollbook import Rollbook
from tests.support.cluster import running_cluster

EXAMPLE = Path(__file__).parents[2] / "examples" / "rolling_checkpoints.py"


def train(cluster, work, *options, status=0):
    command = [sys.executable, EXAMPLE, cluster.dir, work, "--agents=6", "--latency=0.2", *options]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout.splitlines()


def test_the_trainer_is_killed_twice_and_goes_on_here_and_then_from_the_archive(tmp_path):
    work = tmp_path / "work"
    with running_cluster(tmp_path / "first", workers=1) as cluster:
        assert train(cluster, work, "--crash", status=-signal.SIGKILL)[-1] == "crashing"
        lines = train(cluster, work, "--crash", status=-signal.SIGKILL)
        assert lines[0].startswith("restored") and "archive" not in lines[0]
    with running_cluster(tmp_path / "second", hosts=1) as cluster:
        lines = train(cluster, work)
        assert "from the archive" in lines[0] and lines[-1].startswith("learned from 12 tasks")
        samples = list(Rollbook.from_dir(cluster.dir).all_samples(state="finished"))
    assert sorted(int(sample.rollout[5:].split(".")[0]) for sample in samples) == list(range(12))

    spec = importlib.util.spec_from_file_location("example", EXAMPLE)
    spec.loader.exec_module(example := importlib.util.module_from_spec(spec))
    for sample in samples:
        example.compare([sample], Path(sample.metadata["files"]))
    state = Path(sample.metadata["files"], "state.json")
    agent = json.loads(state.read_text())
    agent["request"]["messages"][2]["content"] = "The tool said something else."
    state.write_text(json.dumps(agent))
    with pytest.raises(AssertionError):
        example.compare([sample], state.parent)


def test_it_starts_after_a_kill_in_its_first_roll_and_after_one_that_follows_a_load(tmp_path):
    work = tmp_path / "work"
    with running_cluster(tmp_path / "first", hosts=1, workers=1) as cluster:
        Rollbook.from_dir(cluster.dir).open("a-dead-trainers")
        train(cluster, work, "--crash", status=-signal.SIGKILL)
    with running_cluster(tmp_path / "second", hosts=1, workers=1) as cluster:
        assert Rollbook.from_dir(cluster.dir).resume(work / "archive").source == "archive"
        assert train(cluster, work)[-1].startswith("learned from 12 tasks")
