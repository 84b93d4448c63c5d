"""`rollbook exec`, around an agent that is played by the test."""

import os
import subprocess
from contextlib import contextmanager

from tests.support.cluster import ROLLBOOK


@contextmanager
def relayed(book, rollout, worker, **env):
    """The origin that an agent of this rollout would be given."""
    env = os.environ | {"ROLLOUT_URL": f"{worker}/r/{rollout}/v1", "ROLLOUT_KEY": book.key(rollout)} | env
    command = [ROLLBOOK, "exec", "--", "sh", "-c", "echo $ROLLOUT_URL; cat"]
    with subprocess.Popen(
        command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        yield process.stdout.readline().partition("/r/")[0]


def session_runs(leader):
    states = subprocess.run(["ps", "-o", "stat=", "-s", str(leader)], capture_output=True, text=True).stdout
    return any(not state.startswith("Z") for state in states.split())
