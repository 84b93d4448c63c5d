"""Real agents, restored from copies of their disks. `scripts/test-agents` installs them."""

import os
import shlex
import shutil
from contextlib import ExitStack

import pytest

from tests.clients.harness import HERE, Sandbox, ids, recipes
from tests.clients.support import DONE, SHELLS, TASK
from tests.support.waiting import until

pytestmark = pytest.mark.skipif("ROLLBOOK_TEST_AGENTS" not in os.environ, reason="Run scripts/test-agents.")

STEPS = [str(number) for number in range(5)]


def steps_run(sandbox):
    return log.read_text().split() if (log := sandbox.work / "log").exists() else []


@pytest.mark.parametrize("when", ["now", "in_call"])
def test_mini_swe_agents_run_a_command_twice_unless_they_were_copied_in_a_call(sandbox, tmp_path, when):
    shell, name = SHELLS["mini-swe-agent"], sandbox.scene.checkpoint().name
    # No command ends before this file exists, so an agent that starts early cannot finish before the roll.
    go = tmp_path / "go"
    wait = f"until test -e {shlex.quote(str(go))}; do sleep 0.1; done; sleep 2"
    replies = [{"calls": [shell(f"echo {step} >> log; {wait}")]} for step in STEPS]
    replies.append({"text": DONE, "calls": [shell("echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT")]})
    sandbox.model.follow([{"when": TASK, "replies": replies}])
    [recipe] = recipes("mini-swe-agent")
    recipe = recipe.replace("--yolo", "--yolo --agent-class resuming_mini.Agent --output ../history.json")
    command = ["bash", "-ec", f"export PYTHONPATH={HERE / 'python'} PYTHONDONTWRITEBYTECODE=1\n{recipe}"]
    boxes = [Sandbox(sandbox.scene, tmp_path / str(number)) for number in range(6)]
    by_rollout = {box.ledger.rollout: box for box in boxes}

    def snapshot(rollout):
        shutil.copytree(by_rollout[rollout].root, by_rollout[rollout].root.with_name(name), symlinks=True)

    with ExitStack() as running:
        for box in boxes:
            running.enter_context(box.running(command, TASK))
        until(lambda: all(map(steps_run, boxes)), "each agent to be in a tool")
        with sandbox.book.rolling(name) as roll:
            if when == "in_call":
                go.touch()
            roll.each(snapshot, when=when)
        go.touch()
    assert roll.snapshots.keys() == by_rollout.keys()

    sandbox.book.restore(name)
    with ExitStack() as running:
        for box in boxes:
            box.go_back(name)
            running.enter_context(box.running(command, TASK))
    repeating = [steps for steps in map(steps_run, boxes) if steps != STEPS]
    print(f"{len(repeating)} of {len(boxes)} ran a command twice: {repeating}")
    assert bool(repeating) == (when == "now")
    for box in boxes if when == "in_call" else ():
        assert len(line := box.line_to(DONE)) == len(replies) and box.finish() == ids(line)
