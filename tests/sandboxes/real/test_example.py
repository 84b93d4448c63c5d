import os
import subprocess
import sys

import pytest

from tests.docs.pages import ROOT


@pytest.mark.xdist_group("runc")
def test_unchanged_agents_under_a_runner_are_exact_through_a_crash_a_death_and_a_fork(tmp_path):
    words = [ROOT / "examples/sandboxes/tour.py", tmp_path / "tour", f"{os.environ['SANDBOX_KIT']}/mini"]
    done = subprocess.run(
        ["unshare", "--net", "--mount", sys.executable, *words, "--count=2", "--steps=20", "--tool-s=1"],
        capture_output=True,
        text=True,
        check=False,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    assert "2 of 2 agents were restored" in done.stdout and "4 of 4 rollouts are exact" in done.stdout
