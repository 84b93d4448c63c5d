"""The step of deploy/slurm/rollbook.sbatch that passes a notice on, without Slurm."""

import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from rollbook.drill.processes import family
from tests.support.waiting import PATIENCE_S, until

EXAMPLE = Path(__file__).parents[2] / "deploy/slurm/rollbook.sbatch"


def test_it_leaves_no_process_that_would_keep_the_job_from_ending():
    """Slurm waits for a step's output to close, and signals only the processes that it had listed."""
    (script,) = re.findall(r"bash -c '(trap .*?)'", EXAMPLE.read_text())
    with subprocess.Popen(["sleep", str(PATIENCE_S)]) as trainer:
        command = ["bash", "-c", script, "TERM", str(trainer.pid)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as step:
            try:
                until(lambda: len(family(step.pid)) > 1, "its sleep")
                step.terminate()
                assert trainer.wait() == -signal.SIGTERM
                step.communicate(timeout=PATIENCE_S)
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(step.pid, signal.SIGKILL)
