"""boxed_agent.py in a sandbox, as a real trainer's agent."""

import json
import os
from pathlib import Path

from watched_agent import note

from rollbook import InSandbox
from rollbook.trainers.sandboxes import Processes

HOME = Path(os.environ["NOTES"]).parent


def files(task):
    own = {"prompt": f"Task {task['number']}.", "gate": str(HOME / "gate")}
    return {"agent.py": Path(__file__).with_name("boxed_agent.py").read_text(), "task.json": json.dumps(own)}


def judge(read):
    note("agents", rollout=read.name.partition("--")[0], calls=json.loads(read("state.json"))["calls"])
    return 1.0


agent = InSandbox(Processes(HOME / "boxes"), ["python3", "-S", "agent.py"], judge, files)
