"""A real Slurm of one node, with no cgroups. `scripts/test-slurm` gives it a network of its own."""

import os
import socket
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from tests.host.support import ROLLBOOK, Groups, is_listening
from tests.support.waiting import until

collect_ignore_glob = [] if "OWN_NETWORK" in os.environ else ["test_*.py"]

ROOT = Path(__file__).parents[3]
GRACE_S = 60
SETTINGS = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
AuthType=auth/none
CredType=cred/none
SlurmUser=root
StateSaveLocation={dir}
SlurmdSpoolDir={dir}
SlurmctldPidFile={dir}/slurmctld.pid
SlurmdPidFile={dir}/slurmd.pid
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
JobAcctGatherType=jobacct_gather/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
NodeName=localhost NodeHostname={host} NodeAddr=127.0.0.1 CPUs=8 State=UNKNOWN
PartitionName=spare Nodes=ALL Default=YES PriorityTier=1 GraceTime={grace_s}
PartitionName=urgent Nodes=ALL PriorityTier=2
"""


class Slurm:
    def __init__(self, directory):
        self.dir, self.shared, self._log = directory, directory / "shared", directory / "job.log"
        self.shared.mkdir()
        host = socket.gethostname().partition(".")[0]
        (directory / "slurm.conf").write_text(SETTINGS.format(host=host, dir=directory, grace_s=GRACE_S))
        (directory / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")  # Nothing uses it.
        self.env = os.environ | {
            "SLURM_CONF": str(directory / "slurm.conf"),
            "LOCAL_DISK": str(directory),
            "PATH": f"{Path(ROLLBOOK).parent}:{os.environ['PATH']}",
            "PYTHONPATH": str(ROOT),
        }

    def run(self, *words):
        return subprocess.check_output(list(map(str, words)), text=True, cwd=self.dir, env=self.env).strip()

    def submit(self, trainer, *, under=()):
        (self.dir / "trainer.py").write_text(trainer)
        example = [ROOT / "deploy/slurm/rollbook.sbatch", self.shared, "http://127.0.0.1:7001/v1"]
        options = "--parsable", "--nodes=1", f"--output={self._log}", "--open-mode=append"
        return self.run("sbatch", *options, *example, *under, sys.executable, "-u", self.dir / "trainer.py")

    def preempt(self):
        self.run("sbatch", "--partition=urgent", "--cpus-per-task=8", "--output=/dev/null", "--wrap=true")

    def said(self):
        return self._log.read_text() if self._log.exists() else ""

    def wait_for(self, words):
        until(lambda: words in self.said(), self.said, 3 * GRACE_S)

    def state(self, job):
        return self.run("squeue", "--noheader", "--states=all", "--format=%T", f"--jobs={job}")


@pytest.fixture
def slurm(tmp_path_factory):
    slurm = Slurm(tmp_path_factory.mktemp("slurm"))  # A short path, for its sockets.
    with closing(Groups()) as groups:
        for words in (
            ["slurmctld", "-D"],
            ["slurmd", "-D", "-N", "localhost"],
            [ROLLBOOK, "stub", "--port=7001"],
        ):
            groups.start(*words, env=slurm.env)
        until(lambda: is_listening(6817) and is_listening(7001), "Slurm and the stub")
        until(lambda: "idle" in slurm.run("sinfo", "--noheader"), "the node")
        try:
            yield slurm
        finally:
            for job in slurm.run("squeue", "--noheader", "--format=%i").split():
                subprocess.run(["scancel", "--full", "--signal=KILL", job], env=slurm.env, check=False)
            until(
                lambda: not slurm.run("squeue", "--noheader", "--states=running,completing"), "the jobs' end"
            )
