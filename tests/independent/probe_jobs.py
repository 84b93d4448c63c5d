"""A `Runner` that is killed and preempted, beside a rival job and prunes that keep as little as they may."""

import json
import random
import subprocess
import sys
import time
from signal import SIGKILL, SIGTERM

from tests.independent.cluster import send_signal, until
from tests.independent.job import whole_steps
from tests.independent.probe import probe

TASKS = 72
ENDS = ["job killed", "preempted", "all lost", "job terminated", "preempted", "all lost"]


def command(b, directory, *more):
    return [sys.executable, "-m", "tests.independent.job", b.cluster.dir, directory, str(TASKS), *more]


def prune(b, archive):
    done = b.cluster.tool("archive", "prune", archive, "--keep", 1)
    b.equal(done.returncode, 0, f"a prune: {done.stderr}")


def end(b, job, how):
    for host in b.cluster.hosts if how in ("preempted", "all lost") else ():
        send_signal(-host["pid"], SIGTERM if how == "preempted" else SIGKILL)
    job.send_signal(SIGTERM if how in ("preempted", "job terminated") else SIGKILL)
    job.wait(60)
    if how == "preempted":
        until(lambda: not any(map(b.cluster.members, b.cluster.hosts)), "the hosts' exit", 70)
    if how in ("preempted", "all lost"):
        b.cluster.replace((4 - b.cluster.size[0], 1))


def train(b, directory, archive):
    draw = random.Random(1)
    for how in [*ENDS, None]:
        steps, job = len(whole_steps(directory)), subprocess.Popen(command(b, directory))
        try:
            if not how:
                b.equal(job.wait(180), 0, "the last job's exit")
                break
            until(lambda j=job, s=steps: j.poll() is not None or len(whole_steps(directory)) > s, "a step")
            b.equal(job.poll(), None, f"the job that is to be {how}")
            if how == ENDS[0]:
                rival = subprocess.run(command(b, f"{directory}-rival"), capture_output=True, text=True)
                b.equal("other_run" in rival.stderr, True, f"a rival job: {rival.stderr[-300:]}")
                b.equal(b.get("checkpoints/by-hand").json.get("state"), "committed", "what nobody released")
                b.equal(any(archive.glob("checkpoints/by-hand*")), True, "its archive")
            prune(b, archive)
            b.post("checkpoints/delete", keep_last=1)
            time.sleep(draw.random())
            end(b, job, how)
            prune(b, archive)
        finally:
            job.kill()


@probe("jobs: each task is trained on once, and every folder restores, through kills, notices and prunes")
def preempted(b):
    cluster, usual = b.cluster, (b.cluster.command, b.cluster.size)
    directory, archive = cluster.folder / "job", cluster.folder / "job-archive"
    archive.mkdir()
    cluster.command = [*cluster.command, "--archive", archive]
    try:
        cluster.replace((3, 1))
        b.step("by-hand", "prepare")
        b.step("by-hand", "commit", wait_saved=True)
        train(b, directory, archive)
        steps = whole_steps(directory)
        groups = [g for step in steps for g in json.loads((directory / f"{step}/trained.json").read_text())]
        b.equal(sorted(task for task, _ in groups), list(range(TASKS)), "the tasks that were trained on")
        b.equal([task for task, exact in groups if not exact], [], "samples that differ from what was read")
        prune(b, archive)
        b.equal(cluster.tool("archive", "verify", archive).returncode, 0, "archive verify")
        cluster.replace((1, 1))
        for step in steps[:-4:3]:
            branch = command(b, f"{directory}-{step}", directory / str(step))
            done = subprocess.run(branch, capture_output=True, text=True)
            b.equal((done.returncode, done.stderr), (0, ""), f"a branch from step {step}")
            b.equal(done.stdout.strip() in ("", "0"), False, f"no task goes on from step {step}")
    finally:
        cluster.command = usual[0]
        cluster.replace(usual[1])
