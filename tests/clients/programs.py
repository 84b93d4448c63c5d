"""The task that each library's program is given, and how to start it."""

import sys

from tests.clients.harness import HERE, NODE, VENV
from tests.support.tools import missing

TASK, HELD, LAST = "Which city has the best weather?", "One more.", "No."


def weather(arguments):
    return {"name": "weather", "arguments": arguments}


REPLIES = [
    {
        "reasoning": "Two cities.\n",
        "text": "\n\nLet me look 🌍.\n\n",
        "calls": [weather('{"days": 1.0,  "city":"Zürich"}'), weather('{"city": "\\u00c5re", "days": 1e1}')],
    },
    {"calls": [weather({"city": "Oslo"})]},
    {"reasoning": "Not yet.", "text": "\n\n", "calls": [weather({"city": "Lima"})]},
    {"text": HELD, "calls": [weather({"city": 'a "quoted"\\\n one'})]},
    {"reasoning": "Enough.", "text": "All are sunny.\n"},
    {"text": LAST},
]


PROGRAMS = {
    "python": (sys.executable, HERE / "python/sdk_agent.py"),
    "node": (NODE, HERE / "node/sdk_agent.js"),
    "litellm": (VENV / "python", HERE / "python/litellm_agent.py"),
}


def program_for(client):
    if client == "node" and not NODE:
        missing("This machine has no Node.js.")
    return PROGRAMS[client]
