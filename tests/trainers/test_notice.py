"""A runner makes a last save when its job or its cluster is told to stop."""

import os
import signal
import subprocess
import sys
from contextlib import contextmanager

import pytest

from rollbook import Runner
from rollbook.trainers import saving
from tests.support.cluster import running_cluster
from tests.support.waiting import PATIENCE_S
from tests.trainers.agents import Chatter, calls_of, get_stuck, run, saved

JOB = """
import multiprocessing, signal, sys, threading, time
from pathlib import Path
from rollbook import Runner
from tests.trainers.agents import Chatter, get_stuck

cluster, directory, handler = sys.argv[1:]
stop = threading.Event()
if handler == "exits":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
with Runner(cluster, agent := Chatter(stuck=["a"]), directory) as runner:
    if handler == "saves":
        signal.signal(signal.SIGTERM, lambda *_: stop.set())
    runner.restore(Path(directory, "0"), 0)
    get_stuck(runner, agent, "a")
    if handler == "none":
        (loader := multiprocessing.get_context("fork").Process(target=time.sleep, args=[600])).start()
        while loader.exitcode is None:
            loader.terminate()
            loader.join(0.1)
        assert loader.exitcode == -signal.SIGTERM
    print(agent.calls["a"][0], flush=True)
    if handler == "asleep":
        threading.Timer(0.1, signal.raise_signal, [signal.SIGTERM]).start()
        stop.wait()
    while not stop.wait(0.05):
        pass
    while not Path(directory, "0", "rollbook.json").exists():
        time.sleep(0.05)
    assert runner.save(Path(directory, "1"), 1)
"""


@contextmanager
def job(cluster, directory, handler):
    command = [sys.executable, "-c", JOB, cluster.dir, directory, handler]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process, process.stdout.readline().strip()
        finally:
            process.kill()


@pytest.mark.parametrize(("handler", "code"), [("none", -signal.SIGTERM), ("exits", 7)])
def test_sigterm_ends_the_job_after_a_last_save(small_cluster, book, tmp_path, handler, code):
    with job(small_cluster, tmp_path, handler) as (process, call):
        process.terminate()
        assert process.wait(PATIENCE_S) == code
    assert saved(tmp_path / "0")["tasks"]["a"]["snapshot"]["calls"] == [call]
    assert book().claimed().run is None


def test_a_signal_that_another_thread_takes_wakes_the_main_one(small_cluster, tmp_path):
    with job(small_cluster, tmp_path, "asleep") as (process, call):
        assert process.wait(PATIENCE_S) == -signal.SIGTERM
    assert saved(tmp_path / "0")["tasks"]["a"]["snapshot"]["calls"] == [call]


@pytest.mark.parametrize(("handler", "code", "step"), [("none", -signal.SIGTERM, 0), ("saves", 0, 1)])
def test_a_new_cluster_goes_on_from_where_sigterm_reached_every_process(tmp_path, handler, code, step):
    options = {"hosts": 1, "workers": 1, "options": ["--archive", tmp_path / "archive"]}
    directory = tmp_path / "job"
    with (
        running_cluster(tmp_path / "first", **options) as cluster,
        job(cluster, directory, handler) as (process, call),
    ):
        os.killpg(cluster.hosts[0].pid, signal.SIGTERM)
        process.terminate()
        cluster.stop()
        assert process.wait(PATIENCE_S) == code
    with (
        running_cluster(tmp_path / "second", **options) as cluster,
        Runner(cluster.dir, Chatter(), directory) as runner,
    ):
        assert runner.restore(directory / str(step), step) == {"a"}
        assert calls_of(run(runner, "a"))[0] == call


def test_a_runner_that_gets_no_signal_hears_of_it_from_the_cluster(tmp_path, monkeypatch, caplog):
    with (
        running_cluster(tmp_path / "run", hosts=1, workers=1) as cluster,
        Runner(cluster.dir, agent := Chatter(stuck=["a"]), tmp_path) as runner,
    ):
        runner.restore(tmp_path / "0", 0)
        get_stuck(runner, agent, "a")
        cluster.stop()
        assert saved(tmp_path / "0")["tasks"]["a"]["snapshot"]["calls"] == agent.calls["a"]

        monkeypatch.setattr(saving, "GONE_S", 0.1)
        runner._on_sigterm().result(PATIENCE_S)
        assert "There is no last save" in caplog.text
