"""An evaluation sets its own servers and weights, so it never shares a cluster with its directory's job."""

import subprocess
import sys

import pytest

from rollbook import RequestRejected
from rollbook.trainers.adapter_runner import AdapterRunner
from tests.support.waiting import PATIENCE_S
from tests.trainers.agents import Chatter, run

KILLED = """
import os, sys
from rollbook.trainers.adapter_runner import AdapterRunner

runner = AdapterRunner(sys.argv[1], print, sys.argv[2])
runner.visit() if sys.argv[3] == "evaluation" else runner.sweep()
os._exit(0)
"""


@pytest.fixture
def job(small_cluster, tmp_path):
    return lambda: AdapterRunner(small_cluster.dir, Chatter(), tmp_path)


def test_an_evaluation_is_refused_beside_training(job):
    with job() as training, job() as evaluation:
        training.sweep()
        with pytest.raises(RequestRejected, match="at work on this cluster"):
            evaluation.visit()
        assert run(training, "a").samples


def test_training_and_other_evaluations_wait_for_an_evaluation_to_end(job):
    with job() as training, job() as evaluation, job() as other:
        evaluation.visit()
        for change in training.sweep, other.visit:
            with pytest.raises(RequestRejected, match="at work on this cluster"):
                change()
        assert run(evaluation, "a").samples
        evaluation.end_visit()
        training.sweep()


@pytest.mark.parametrize("killed", ["evaluation", "training"])
def test_either_gets_in_once_the_other_has_been_killed(job, small_cluster, tmp_path, killed):
    with job() as first:
        first.save(tmp_path / "1", 1)
    command = sys.executable, "-c", KILLED, small_cluster.dir, tmp_path, killed
    subprocess.run(command, timeout=PATIENCE_S, check=True)
    with job() as second:
        if killed == "training":
            second.visit()
            second.end_visit()
        second.restore(tmp_path / "1", 1)
        assert run(second, "a").samples
