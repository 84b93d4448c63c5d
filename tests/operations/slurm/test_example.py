"""deploy/slurm/rollbook.sbatch, preempted by Slurm itself."""

import re

import pytest

from tests.archives.support import rollbook
from tests.support.waiting import until

RUNNER = """
import subprocess, os, time
from pathlib import Path
from rollbook import Runner
from tests.trainers.agents import Chatter, calls_of, get_stuck, run

subprocess.run(["srun", "echo", "a rank runs"], check=True)
with Runner(os.environ["ROLLBOOK_CONFIG"], agent := Chatter(), "checkpoints") as runner:
    if runner.restore("checkpoints/0", 0):
        print("went on from", calls_of(run(runner, "a"))[0])
    else:
        agent.stuck.add("a")
        get_stuck(runner, agent, "a")
        print("stuck after", agent.calls["a"][0])
        time.sleep(600)
"""
PLAIN = """
import os, signal, threading
from rollbook import Rollbook

signal.signal(signal.SIGTERM, lambda *_: noticed.set())
noticed, book = threading.Event(), Rollbook.from_config(os.environ["ROLLBOOK_CONFIG"])
book.resume()
print("training")
noticed.wait()
while book.status().notice_s is None:
    pass
with book.checkpoint("last", wait_saved=True):
    pass
print("saved")
"""


def test_a_runners_job_is_requeued_and_goes_on_from_the_notice(slurm):
    job = slurm.submit(RUNNER)
    slurm.wait_for("stuck after")
    assert "a rank runs" in slurm.said()
    slurm.preempt()
    until(lambda: slurm.state(job) == "PENDING", lambda: slurm.state(job) + slurm.said(), 180)
    # Or it would wait two minutes. A start in the very second of the requeue fails at its launch.
    slurm.run("scontrol", "update", f"JobId={job}", "StartTime=now+3")
    slurm.wait_for("went on from")
    until(lambda: slurm.state(job) == "COMPLETED", slurm.said)
    before, after = re.findall(r"(?:stuck after|went on from) (\S+)", slurm.said())
    assert before == after


@pytest.mark.parametrize("under", [(), ("srun", "--overlap")], ids=["in the script", "as a step"])
def test_a_plain_trainer_hears_the_notice_and_saves(slurm, under):
    slurm.submit(PLAIN, under=under)
    slurm.wait_for("training")
    slurm.preempt()
    slurm.wait_for("\nsaved")
    assert "last" in rollbook("archive", "list", slurm.shared / "archive")
