"""Writes `release_0_4.tar.xz`: two clusters, their archive, and a `Runner` job, as release 0.4.0 left them.

Run this file with a checkout of commit 2024f252 as the working directory, and `PYTHONPATH=src:.`.
"""

import json
import tarfile
import tempfile
from functools import partial
from pathlib import Path

from rollbook import Rollbook, Runner
from tests.support.cluster import running_cluster
from tests.support.waiting import until
from tests.trainers.agents import Chatter, get_stuck, run

STORED = Path(__file__).with_suffix(".tar.xz")
new_cluster = partial(running_cluster, hosts=1, workers=1)


def commit(book, names):
    for name in names.split():
        with book.checkpoint(name, wait_saved=True):
            pass
    until(lambda: not book.status().archive.saving, "the saves to end")


def write(folder):
    options = ["--archive", folder / "archive"]
    with new_cluster(folder / "first", options=options) as cluster:
        (book := Rollbook.from_dir(cluster.dir)).resume(prefix="step-")
        book.pin("best-")
        commit(book, "best-1 best-2 step-2 step-bad")
        book.restore("step-2")
        commit(book, "step-3")
    with new_cluster(folder / "second", options=options) as cluster:
        (book := Rollbook.from_dir(cluster.dir)).resume(prefix="step-")
        commit(book, "step-4 debug")
    with (
        new_cluster(folder / "third", options=["--archive", folder / "job-archive"]) as cluster,
        Runner(cluster.dir, agent := Chatter(stuck=["live"]), folder / "job") as runner,
    ):
        get_stuck(runner, agent, "live")
        rollouts = {"live": agent.episodes["live"][0].rollout}
        for step in 1, 2, 3:
            runner.set_weights(step)
            rollouts[f"task-{step}"] = run(runner, f"task-{step}").rollout
            runner.save(folder / f"job/{step}", step)
    (folder / "rollouts.json").write_text(json.dumps(rollouts))
    for name in "first", "second":
        settings = (file := folder / name / "rollbook.toml").read_text()
        (folder / f"{name}.settings").write_text(settings.replace(str(folder), "$folder"))
        file.unlink()


def is_kept(member):
    in_cluster = member.name.startswith(("first/", "second/")) and member.isfile()
    is_data = member.name.endswith(".db") or ("/ledger/" in member.name and member.name.endswith(".log"))
    return member if is_data or not in_cluster else None


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as made, tarfile.open(STORED, "w:xz") as tar:
        write(Path(made))
        for name in (
            "first",
            "second",
            "archive",
            "job",
            "job-archive",
            "rollouts.json",
            "first.settings",
            "second.settings",
        ):
            tar.add(Path(made, name), name, filter=is_kept)
