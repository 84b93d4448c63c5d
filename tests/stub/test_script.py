import json
import subprocess

import pytest

from rollbook.stub import Model
from rollbook.stub.script import read_script
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch

TOOLS = [{"type": "function", "function": {"name": "bash"}}]
LOOK = {"text": "Look.", "reasoning": "Hm.", "calls": [{"name": "bash", "arguments": {"command": "ls"}}]}
BROKEN = {"calls": [{"name": "bash", "arguments": "{oops"}]}
TASKS = [{"when": "chore", "replies": [{"text": "Run."}]}, {"when": "task", "replies": [LOOK, BROKEN]}]


@pytest.fixture
def file(tmp_path):
    (path := tmp_path / "script.json").write_text(json.dumps({"tasks": TASKS}))
    return path


def body(prompt, *roles, **fields):
    messages = [{"role": "user", "content": prompt}, *({"role": role, "content": "x"} for role in roles)]
    return {"messages": messages, "tools": TOOLS, **fields}


def test_the_prompt_picks_a_task_and_the_turns_pick_its_reply(file):
    model = Model(script=read_script(file))
    first = model.generate(body("A task.")).message
    assert (first["content"], first["reasoning"]) == ("Look.", "Hm.")
    assert first["tool_calls"][0]["function"] == {"name": "bash", "arguments": '{"command":"ls"}'}
    second = model.generate(body("A task.", "assistant", "assistant", "tool")).message
    assert (second["content"], second["tool_calls"][0]["function"]["arguments"]) == (None, "{oops")
    assert model.generate(body("A chore for the task.")).message["content"] == "Run."


@pytest.mark.parametrize(
    "off_script", [body("Other."), body("A task.", tools=None), body("A task.", *["assistant", "tool"] * 2)]
)
def test_off_the_script_no_tool_is_called(file, off_script):
    message = Model(script=read_script(file)).generate(off_script).message
    assert message.keys() == {"role", "content"}
    assert message["content"] not in ("", "Look.")


def test_a_cluster_follows_a_script(file, tmp_path):
    options = ["--stub-args", f"--script {file}"]
    with running_cluster(tmp_path / "run", hosts=1, workers=1, options=options) as cluster:
        url = f"{cluster.next_worker()}/r/one/v1/chat/completions"
        assert fetch("POST", url, body("A task."), bearer(cluster.token)).message["content"] == "Look."


def test_a_bad_script_is_named(file):
    file.write_text('{"tasks": [{"replies": [{"txet": ""}]}]}')
    ended = subprocess.run([ROLLBOOK, "stub", "--script", file], capture_output=True, text=True)
    assert ended.returncode == 2
    assert "--script" in ended.stderr and "txet" in ended.stderr
