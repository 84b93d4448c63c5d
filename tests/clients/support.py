"""What the tests of this folder share."""

TASK, FOLLOW_UP = "Write a greeting to greeting.txt, and count its bytes.", "Now copy the greeting."
HELD, DONE, COPIED = "Now the size.", "The greeting is written.", "It is copied."
SHELLS = {
    "mini-swe-agent": lambda line: {"name": "bash", "arguments": {"command": line}},
    "Claude Code": lambda line: {"name": "Bash", "arguments": {"command": line}},
    "Codex CLI": lambda line: {"name": "exec_command", "arguments": {"cmd": line}},
    "OpenCode": lambda line: {"name": "bash", "arguments": {"command": line, "description": "A step"}},
}
