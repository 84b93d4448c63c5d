"""A transcript's text, whatever the messages hold."""

import pytest

from rollbook.client import Transcript

HOSTILE = "a\x1b[2J\x9b\r\u202e\u2028\ud800\n#9 forged"


def transcript(*turns, metadata=None):
    call = {"rollout": "r", "fate": "delivered", "parent": {"link": "root"}, "left_out": "unproven"}
    turns = [call | {"id": f"c{number}"} | turn for number, turn in enumerate(turns)]
    whole = {"rollout": "r", "state": "live", "timeline": 1, "turns": turns, "metadata": metadata}
    return Transcript.from_json(whole)


@pytest.mark.parametrize(
    "odd", [HOSTILE, [HOSTILE], [{"type": HOSTILE}], {"name": HOSTILE, "arguments": 1}, 7, None], ids=ascii
)
def test_no_value_drives_the_terminal_or_forges_a_line(odd):
    message = dict.fromkeys(("role", "content", "reasoning", "tool_calls", "function_call"), odd)
    error = {"status": 400, "code": "c", "message": HOSTILE}
    turn = {"request": {"messages": [message, odd]}, "reply": message, "failure": error}
    lines = str(transcript(turn, {"request": {"messages": odd}}, metadata=odd)).split("\n")
    assert all(line.isprintable() for line in lines)
    assert [line[:2] for line in lines if line.startswith("#")] == ["#1", "#2"]


def test_a_repeated_history_is_shown_once_and_a_long_text_is_clipped():
    task, reply = {"role": "user", "content": "x" * 5000}, {"role": "assistant", "content": "Done"}
    again = {"request": {"messages": [task, reply, {"role": "user", "content": "More"}]}}
    whole = transcript({"request": {"messages": [task]}, "reply": reply}, again)
    assert str(whole).count("[3,000 characters left out]") == whole.text(None).count("x" * 5000) == 1
    assert str(whole).endswith("  (messages as above: 2)\n  user:\n    | More")
