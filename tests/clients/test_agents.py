"""Real coding agents, started by the manual's own recipes. `scripts/test-agents` installs them."""

import os
import shutil

import pytest

from tests.clients.harness import AGENTS, VENV, check_line, recipes, token_breaks

pytestmark = pytest.mark.skipif("ROLLBOOK_TEST_AGENTS" not in os.environ, reason="Run scripts/test-agents.")

TASK, FOLLOW_UP = "Write a greeting to greeting.txt, and count its bytes.", "Now copy the greeting."
GREETING = "héllo 🌍\n"
HELD, DONE, COPIED = "Now the size.", "The greeting is written.", "It is copied."
ERRAND, FOUND = "List the files for me.", "There are three."

SHELLS = {
    "mini-swe-agent": lambda line: {"name": "bash", "arguments": {"command": line}},
    "Claude Code": lambda line: {"name": "Bash", "arguments": {"command": line}},
    "Codex CLI": lambda line: {"name": "exec_command", "arguments": {"cmd": line}},
    "OpenCode": lambda line: {"name": "bash", "arguments": {"command": line, "description": "A step"}},
}


@pytest.fixture(autouse=True)
def pinned_agents():
    """Without these, a recipe might start some other copy on the machine."""
    for program in VENV / "mini", AGENTS / "claude", AGENTS / "codex", AGENTS / "opencode":
        assert program.exists(), "scripts/test-agents installs it."


def opening(shell):
    """Reasoning, parallel calls, a reply with no text, a command that fails, and white space at the ends."""
    return [
        {"reasoning": "Look first.\n", "text": "\n\nLet me look.\n\n", "calls": [shell("ls"), shell("pwd")]},
        {"calls": [shell(f"echo '{GREETING.strip()}' > greeting.txt")]},
        {"text": "\n\n", "reasoning": "This one fails.", "calls": [shell("cat missing.txt")]},
        {"text": HELD, "calls": [shell("wc -c < greeting.txt > size.txt")]},
    ]


def own_tools(agent, file):
    """Writes, reads and edits a file, and starts a sub-agent."""
    errand = {"description": "An errand", "prompt": ERRAND}
    steps = {
        "Claude Code": {
            "Write": {"file_path": file, "content": "draft\n"},
            "Read": {"file_path": file},
            "Edit": {"file_path": file, "old_string": "draft", "new_string": "final"},
            "Agent": errand | {"run_in_background": False},
        },
        "OpenCode": {
            "write": {"filePath": file, "content": "draft\n"},
            "read": {"filePath": file},
            "edit": {"filePath": file, "oldString": "draft", "newString": "final"},
            "task": errand | {"subagent_type": "general"},
        },
    }.get(agent, {})
    return [{"calls": [{"name": name, "arguments": arguments}]} for name, arguments in steps.items()]


def check_work(sandbox):
    assert (sandbox.work / "greeting.txt").read_text() == GREETING
    assert int((sandbox.work / "size.txt").read_text()) == len(GREETING.encode())


def test_mini_swe_agent(sandbox):
    shell = SHELLS["mini-swe-agent"]
    replies = [
        *opening(shell),
        {"text": DONE, "calls": [shell("echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT")]},
    ]
    sandbox.model.follow([{"when": TASK, "replies": replies}])
    [recipe] = recipes("mini-swe-agent")
    sandbox.run_through_checkpoint(["bash", "-ec", recipe], TASK, HELD)
    check_work(sandbox)
    check_line(line := sandbox.line_to(DONE), replies)
    assert token_breaks(line) == []


@pytest.mark.parametrize("agent", ["Claude Code", "Codex CLI", "OpenCode"])
def test_a_session_through_a_checkpoint_and_a_restore(sandbox, tmp_path, agent):
    shell = SHELLS[agent]
    first = [*opening(shell), *own_tools(agent, str(sandbox.work / "notes.txt")), {"text": DONE}]
    second = [{"calls": [shell("cp greeting.txt copy.txt")]}, {"text": COPIED}]
    helper = [{"calls": [shell("ls")]}, {"text": FOUND}]
    sandbox.model.follow([{"when": ERRAND, "replies": helper}, {"when": TASK, "replies": first + second}])
    settings, start, resume = recipes(agent)

    sandbox.run_through_checkpoint(["bash", "-ec", settings + start], TASK, HELD)
    check_work(sandbox)
    check_line(sandbox.line_to(DONE), first)
    if agent != "Codex CLI":
        assert (sandbox.work / "notes.txt").read_text() == "final\n"
        check_line(sandbox.line_to(FOUND), helper)

    checkpoint = sandbox.scene.checkpoint().take()
    snapshot = shutil.copytree(sandbox.root, tmp_path / "snapshot", symlinks=True)
    sandbox.run(["bash", "-ec", settings + resume], FOLLOW_UP)
    lost = sandbox.line_to(COPIED)
    check_line(lost, first + second)

    checkpoint.restore().ok()
    shutil.rmtree(sandbox.root)
    snapshot.rename(sandbox.root)
    sandbox.run(["bash", "-ec", settings + resume], FOLLOW_UP)
    assert (sandbox.work / "copy.txt").read_text() == GREETING
    check_line(line := sandbox.line_to(COPIED), first + second)
    assert line[: len(first)] == lost[: len(first)]
    assert not {row["id"] for row in lost[len(first) :]} & sandbox.rows().keys()
    # Claude Code leaves out the blank text, and fills in a default of its Edit tool.
    assert token_breaks(line) == ([3, 7] if agent == "Claude Code" else [])


@pytest.mark.parametrize(
    "agent, arguments, link",
    [
        ("Claude Code", '{"command": "cd WORK && ls"}', ("verified", None)),
        ("OpenCode", '{"command": "ls', ("unresolved", "reply_edited")),
    ],
    ids=["Claude Code shortens a command", "OpenCode replaces a broken call"],
)
def test_a_call_that_the_agent_rewrites_is_verified_only_if_it_was_tidied(sandbox, agent, arguments, link):
    call = SHELLS[agent]("") | {"arguments": arguments.replace("WORK", str(sandbox.work))}
    replies = [{"calls": [call]}, {"text": HELD, "calls": [SHELLS[agent]("ls")]}, {"text": DONE}]
    sandbox.model.follow([{"when": TASK, "replies": replies}])
    settings, start, _ = recipes(agent)
    sandbox.run(["bash", "-ec", settings + start], TASK)
    rows, after = sandbox.rows(), sandbox.call_that_said(HELD)
    assert (rows[after]["parent"]["link"], rows[after]["parent"].get("detail")) == link
    assert rows[sandbox.call_that_said(DONE)]["parent"] == {"link": "verified", "id": after, "reason": None}
