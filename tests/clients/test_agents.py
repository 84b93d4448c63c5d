"""Real coding agents, started by the manual's own recipes. `scripts/test-agents` installs them."""

import os

import pytest

from tests.clients.harness import AGENTS, VENV, check_line, ids, recipes, token_breaks
from tests.clients.support import COPIED, DONE, FOLLOW_UP, HELD, SHELLS, TASK
from tests.support.waiting import until

pytestmark = pytest.mark.skipif("ROLLBOOK_TEST_AGENTS" not in os.environ, reason="Run scripts/test-agents.")

GREETING = "héllo 🌍\n"
LAST_TASK, MOVED = "Now move the copy.", "It is moved."
SUBTASK, FOUND = "List the files for me.", "There are three."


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
    subtask = {"description": "A subtask", "prompt": SUBTASK}
    steps = {
        "Claude Code": {
            "Write": {"file_path": file, "content": "draft\n"},
            "Read": {"file_path": file},
            "Edit": {"file_path": file, "old_string": "draft", "new_string": "final"},
            "Agent": subtask | {"run_in_background": False},
        },
        "OpenCode": {
            "write": {"filePath": file, "content": "draft\n"},
            "read": {"filePath": file},
            "edit": {"filePath": file, "oldString": "draft", "newString": "final"},
            "task": subtask | {"subagent_type": "general"},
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
    assert sandbox.finish() == ids(line)


@pytest.mark.parametrize("agent", ["Claude Code", "Codex CLI", "OpenCode"])
def test_a_session_loses_no_reply_through_a_checkpoint_a_restore_and_a_rewind(sandbox, agent):
    shell = SHELLS[agent]
    first = [*opening(shell), *own_tools(agent, str(sandbox.work / "notes.txt")), {"text": DONE}]
    second = [{"calls": [shell("cp greeting.txt copy.txt")]}, {"text": COPIED}]
    third = [{"calls": [shell("mv copy.txt moved.txt")]}, {"text": MOVED}]
    replies = first + second + third
    helper = [{"calls": [shell("ls")]}, {"text": FOUND}]
    sandbox.model.follow([{"when": SUBTASK, "replies": helper}, {"when": TASK, "replies": replies}])
    settings, start, resume = recipes(agent)

    sandbox.run_through_checkpoint(["bash", "-ec", settings + start], TASK, HELD)
    check_work(sandbox)
    check_line(sandbox.line_to(DONE), first)
    if agent != "Codex CLI":
        assert (sandbox.work / "notes.txt").read_text() == "final\n"
        check_line(sandbox.line_to(FOUND), helper)

    for go_back, task, last in (sandbox.restore, FOLLOW_UP, COPIED), (sandbox.rewind, LAST_TASK, MOVED):
        name = sandbox.checkpoint()
        sandbox.run(["bash", "-ec", settings + resume], task)
        lost = sandbox.line_to(last)
        go_back(name)
        sandbox.run(["bash", "-ec", settings + resume], task)
        line = sandbox.line_to(last)
        check_line(lost, replies[: len(line)])
        assert line[:-2] == lost[:-2] and not ids(lost[-2:]) & sandbox.rows().keys()

    assert (sandbox.work / "moved.txt").read_text() == GREETING
    check_line(line, replies)
    subtask = [] if agent == "Codex CLI" else sandbox.line_to(FOUND)[:-1]
    assert sandbox.finish() == ids(line + subtask)
    # Claude Code leaves out the blank text, and fills in a default of its Edit tool.
    assert token_breaks(line) == ([3, 7] if agent == "Claude Code" else [])


@pytest.mark.parametrize("agent", SHELLS)
def test_a_memory_image_loses_no_reply_through_a_restore_and_a_rewind(sandbox, agent):
    shell, gate = SHELLS[agent], sandbox.work / "gate"
    submit = [shell("echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT")] if agent == "mini-swe-agent" else []
    replies = [
        {"calls": [shell("ls")]},
        *own_tools(agent, "")[-1:],
        {"calls": [shell("touch waiting; timeout 300 cat gate")]},  # A tool outlives a killed agent.
        {"calls": [shell("pwd")]},
        {"text": DONE, "calls": submit},
    ]
    helper = [{"calls": [shell("ls")]}, {"text": FOUND}]
    sandbox.model.follow([{"when": SUBTASK, "replies": helper}, {"when": TASK, "replies": replies}])
    os.mkfifo(gate)
    with sandbox.running(["bash", "-ec", "".join(recipes(agent)[:2])], TASK):
        until((sandbox.work / "waiting").exists, "the agent to be in its tool")
        sandbox.go_back_as_a_memory_image()
        gate.write_text("Go on.")
    check_line(line := sandbox.line_to(DONE), replies)
    subtask = sandbox.line_to(FOUND)[:-1] if own_tools(agent, "") else []
    assert sandbox.finish() == ids(line + subtask)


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
