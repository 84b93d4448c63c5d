"""The manual says that under `rollbook exec`, signals and the exit code are the agent's own."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

CONTAINER = "unshare", "--pid", "--fork", "--kill-child", "--mount-proc"
AGENT = """
import signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, wanted := [int(sys.argv[1])])
print(flush=True)
signal.sigwait(wanted)
sys.exit(7)
"""
FIRST_PROCESS = """
import os, subprocess, sys
command = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, process_group=0)
command.stdout.readline()
command.send_signal(int(sys.argv[-1]))
status = os.waitpid(command.pid, os.WUNTRACED)[1]
print("stopped" if os.WIFSTOPPED(status) else os.waitstatus_to_exitcode(status))
"""


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGTSTP, signal.SIGRTMIN + 3])
def test_in_a_container_a_signal_is_the_agents_own(number):
    if subprocess.run([*CONTAINER, "true"], capture_output=True, check=False).returncode:
        pytest.skip("It needs a namespace of processes.")
    command = Path(sys.executable).with_name("rollbook"), "exec", "--", sys.executable, "-c", AGENT
    done = subprocess.run(
        [*CONTAINER, sys.executable, "-c", FIRST_PROCESS, *command, str(int(number))],
        env=os.environ | {"ROLLOUT_URL": "http://127.0.0.1:9/r/r", "ROLLOUT_KEY": "k"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert done.stdout == "7\n"
