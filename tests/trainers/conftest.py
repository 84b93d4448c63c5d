import os
from contextlib import ExitStack
from functools import partial

import pytest

from rollbook import Rollbook
from rollbook.trainers import Runner, saving
from tests.support.cluster import running_cluster

pytest.register_assert_rewrite("tests.trainers.jobs")


_LONGEST = "test_verl_goes_on", "test_verl_runs_the_agent", "test_verl_keeps_the_ending", "test_verl_stops"


def pytest_collection_modifyitems(items):
    """These take minutes each, so all of CI would wait for one that began last."""
    if "ROLLBOOK_TEST_TRAINERS" in os.environ:
        items.sort(key=lambda item: not item.name.startswith(_LONGEST))


@pytest.fixture(scope="package")
def small_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("trainers") / "run"
    with running_cluster(directory, hosts=1, workers=1, options=["--stub-args=--vary --tokens 8"]) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def patient_saves(monkeypatch):
    """Tests read a folder as soon as `save` returns, and a busy machine must not pass for a silent agent."""
    monkeypatch.setattr(saving, "DECISION_S", 60)


@pytest.fixture
def book(small_cluster):
    """Ask it for a client after the last restore."""
    return lambda: Rollbook.from_dir(small_cluster.dir)


@pytest.fixture
def launch(small_cluster, tmp_path):
    with ExitStack() as stack:
        yield lambda agent, **options: stack.enter_context(
            Runner(small_cluster.dir, agent, tmp_path, **options)
        )


@pytest.fixture(params=[None, 2], ids=["in one pause", "rolling"])
def either(request, launch):
    return partial(launch, snapshots_at_once=request.param)
